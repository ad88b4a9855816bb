# Ten faults beside other software

A model that had not written the code ran 546f15f5 beside Postfix, Exim, Dovecot, SpamAssassin and systemd, with settings that real sites have and our tests did not.
It found ten faults, and wrote a script for each. Each came from taking another program's default, or its good health, for granted.

| the fault | what was assumed | the fix | its test |
|---|---|---|---|
| Mail through a gateway in `--allow-from` was never scanned | whoever may connect to the milter has judged the mail | below | `TestMailThroughAGatewayInAllowFromIsJudged` |
| Restarting both services looked like a reboot | `RemoveIPC` concerns only a unit's own user | no unit has it, and containers get the host's `/dev/shm` | `TestNoRestartLosesTheMemosInSharedMemory` |
| Services died, or stalled, with the reader of their log (two faults) | standard error always takes a line | below | `TestMailIsJudgedWhateverBecomesOfTheLogsReader` |
| Users' own mail was refused | Postfix sends its default macros | the milter requests its five | `TestASitesOwnMacrosAndMailNameChangeNothing` |
| A local user's letter was reported | Postfix calls itself that | its lines are known by their shape | the same |
| SpamAssassin gave up on the Pyzor port | the node answers at once | it waits 5 s | `TestEveryRecipeWaitsForASlowDisk` |
| Commands sent the token to `http_proxy` | Go's default transport is direct | `client.New` fills in a direct one | `TestNoCommandCallsANodeThroughAProxy` |
| Mail uploaded to Junk was not reported | programs move mail by `COPY` | `APPEND` too | `TestMailThatIsAppendedToJunkIsReported` |
| The scan port refused a full host name | it has the node's clients, and a token | a listed client that is no browser may use any name | `TestAHostInAllowFromMayCallTheMiltersPortsByName` |

## Whose `Received` line is believed

| option | why not, or what it costs |
|---|---|
| Any line from a named address, as before | Every sender's own line passes through a gateway |
| Any line that names a server which has connected, as the finder proposed | A stranger behind the gateway writes the site's own name, which its banner gives away |
| Only what the milter remembers, kept on disk | A write for each message, and what a backup took while the milter was down would be bounced. Not built |
| **The line of another server, from that server's own address or confirmed name** | Chosen. It needs only a short list on disk |

At the port for strangers' mail, any other client passes on only a message that the milter remembers, with the same body.
Lines below the top are no way around that: earlier, a forged line "from" a backup's address had the next one believed, on loopback too.

The cost falls on a host that hands mail on from another address than the one from which it uses the milter, and has no name there. What it accepted before a restart of the milter is judged again.
A proxy that shares its address with one of the site's other mail servers can still pass off that server's line. Nothing in the message tells the two apart.
Exim shows the scan port no mail of its users, so a host that takes only theirs would never be known. Its recipe now posts to `/own`.

Three cases of `TestAcceptedMailIsNotJudgedByAMilterThatHasJustStarted`, and one of `TestAUsersMailFromANamedHostIsNotReported`, asked for the fault itself: that a server which had never connected be believed. Their servers have now been met in an earlier run.

## The log

The node's ticks already wrote their lines aside, through a handler of their own. That is gone, and each service has one writer in its place, which holds 4 MiB and then drops lines.
SIGPIPE is ignored. Exiting so as to be restarted would bring the log back under systemd, but would stop the scanning for 5 s, and for good under a plain pipe.
`watch` only ignores the signal. With the writer, its "Caught up." could land inside a line of its output: `TestWatchMissesNoCopyAndNamesNoOtherWhileItsNodeFails` then lacked one copy of 1,272.

## Found by looking for the same mistakes

- Behind Unbound, Rspamd's query failed on a slow disk too, after 1.36 s. Unbound had learnt to expect a quick answer, and its five tries were soon over. It now has seven. `infra-cache-min-rtt` was not tried, since it would slow every failover of the site's resolver.
- `report` took mail through a named gateway for a user's own, if the sender's server had authenticated the sender.
- A stranger behind a named gateway could borrow another message's header by its queue id.
- Under another `mail_name`, a queue id that Postfix used again brought the earlier message's mark. A name with brackets hid the id altogether.

Neither systemd nor Docker was run for the fix of `/dev/shm`. Its test reads the files.

## Files as people save them

The files that users edit or hand in were each written again in 10 to 48 ways: both TOML files, the token, `allow.txt`, `senders.txt`, cards, `genesis.json`, certificates, observations, traces, messages and mailboxes.
One was misread. The scan port called a message whose lines end in CR alone `empty`, though the commands read it. It now shares their code.
