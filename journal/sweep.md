# Sweeping delivered copies

## The problem

A model that tried Tallyfold as a postmaster saw the start of every burst delivered with no score. `watch` named those copies, and nothing acted on them. It found no other system that moves them.

## Choices

| chosen | instead of | why |
|---|---|---|
| `doveadm` | IMAP with a master user; moving files | It needs no password, works on any storage, and keeps indexes and quotas right. It runs no `imapsieve`, so a sweep reports nothing, and no listing keeps itself alive |
| A command that compares two states, run each minute | Following `watch` | Events have gaps, repeats and an order. A sweep asks the node what each copy is now, and Dovecot what is unread, so a missed run loses nothing. It costs up to a minute |
| A keyword on the message | A file of what was moved | It goes with the message when its reader moves it back, and cannot get out of step |
| Both the Message-ID and the queue id | Either; or the message's keys | A sender chooses the first, and Postfix uses the second again. Keys would have every unread message read each minute |

**When mail goes back.** A copy that came before it was spam is younger than its listing's memory, so if it is spam no longer, the reports were withdrawn. One that came as `spam` by the network may just have outlived the listing, and goes back only if it is cleared or allowed.

## What failed

- `doveadm mailbox list NAME` prints the name whether the folder exists or not. The first version therefore made no Junk. The test found that, and that a failed move leaves the mail in place for the next sweep.
- Moving one message for each of 500 users took 34 s, in three or four runs of `doveadm` a user. Eight users at once take 19 s, on the same two busy cores.

With nothing to move, 100,000 copies and 20,000 unread messages take 3.1 to 3.6 s, of which 2.4 s do not depend on the number of users: the node hands over its whole week. That was a node with no network, whose lookups read no disk. Asking only about the unread messages' queue ids would be the next step.
