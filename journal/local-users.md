# Telling a machine's users apart

**Problem.** [Any local user was the operator](bugs/any-local-user-was-the-operator.md). Yet plain clients on loopback are promised the API, and Dovecot's recipe runs as each mailbox's user.

| option | |
|---|---|
| a token by default | Root's plain `curl` stops working. Dovecot's users could read any token that their recipe can |
| Unix sockets | Every recipe and client changes |
| read `/proc/net/tcp` | It lists every socket of the machine, for each connection. Not timed |
| **ask for the one socket, by `sock_diag`** | 23 µs on crowded cores, once for a connection. No client changes |

Trust goes by the package's group, so there is no new setting. The accounts of mail software are trusted by name, or every site would lose its scans at the upgrade.
`nobody` is among them, since Postfix runs an alias's command as that user. It may not read senders, or speak as the operator.

An ordinary user may report, since each user of a Junk folder may. It must give the account's name, so one user is never two.
At first any other name was replaced by the account's. A model that had not written the code showed the harm (X400): Dovecot's virtual users, under an id with no account, became one voice, and one withdrew another's report.
So another name is now refused, and the recipe keeps that report. And an id with no account may name users, since nobody can log in as it. `getent` is asked first, for a directory's users, and ids that users can lend to containers are left out. While a directory is down and has no cache, its users look like that too.
The scan port scans for everybody, since SpamAssassin runs as each recipient by default.

## What the kernel does not say

- A closed socket is shown as root's, with no inode. One that was reset is gone, and the query then finds any that listens at its port. Both count as unknown.
- An unknown client may have mail counted, since a client that gives up during a pause has closed its connection, and its mail is owed a count. It may do nothing else. So a user who closes at once can count mail, which the scan port allows anyway (X404).
- In a user namespace, every other user is shown as `nobody`. So the units have no `PrivateUsers`. They have not been run under systemd since.
- A datagram's socket may be gone when it is read, so the Pyzor and DNS ports do not ask. A report there is the relay's one claim, and is no evidence at the site.
