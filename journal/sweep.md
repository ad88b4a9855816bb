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

## A second reader's trial

A model that had not written the code tried it in Maildir, sdbox, mdbox and mbox. `e2e/mail/sweep_faults_test.go` has its cases.

| fault | mend |
|---|---|
| Mail that a filter had put in Junk, and its reader had fetched back, was swept. | A second keyword, on every copy that has been in Junk |
| A sweep that was killed between marking and moving left the message in the inbox for good | Only the second keyword keeps a message in the inbox |
| Nothing but the manual's `flock` kept two sweeps from moving one message at once, and SIGTERM killed a `doveadm` within its move | A lock that each `doveadm` inherits; moves in hand are finished |
| `doveadm -u 'b*'` moved the message with that UID for every user who fits | A move names its folder by its GUID |
| A message that was read between the mark and the move was moved | Both steps have the same conditions |
| Spam came back to the inbox once its report had lapsed, or been dropped for room | Only a withdrawal, a clearing or the allow list brings mail back, so withdrawals are now kept |
| Mail that its reader had fetched back and junked again was brought back | The recipe's Sieve script takes the keyword off |

**The first mend failed.** It took a message that came into the inbox over 10 s after its delivery for its reader's choice, which would also cover programs that drop keywords. That works in mdbox and sdbox. An mbox keeps no such time.
In a Maildir `date.saved` is the file's change time, which moves when a program merely looks. The file's name was no better: Dovecot gives a moved file a new one only at times. The author's own test caught that.

Programs that drop keywords move a message by appending it. So the recipe now marks whatever a reader appends to the inbox. Without the recipe nothing shows either kind of move, and that was U250, which [gaps in Junk's UIDs mend](bugs/sweep-moved-rescued-mail.md).

`doveadm flags add -A ... mailbox Junk` would mark all of Junk in one run, but Dovecot 2.3.19 panics at the first user who has no such folder. So a sweep searches first.

The second keyword costs a search, and a run of `doveadm` for each user with a move. With 20,000 unread messages among 500 users, on one core and in one run each, an idle sweep went from 1.2 and 1.9 s to 1.5 and 1.7 s, and 500 moves from 31 to 40 s.

`why` said of a swept message only that it had had no score. It now explains the later reports too.
