# The milter

This is the first one. What it says of signatures and stamps was replaced by [known senders](known-senders.md), and the node [now judges](relay.md).

**A process of its own.** It parses strangers' mail, so it should not hold the node's key; and it has to answer Postfix while the node is down, or
forged headers would pass. It shares the node's binary. That costs a node that never uses it 0.6 MB of its own memory and 1.6 MB of shared pages
(the mean of seven idle nodes, built with and without the two commands).

**It does not wait for the node's disk.** A sighting that a crash loses is one copy at one relay. It does not retry either: an overloaded node is
asked only for its verdict, which needs no turn at the machine. So a flood of spam that overloads a node is still refused there.

**The protocol library trusts its client.** Reading go-milter, we found that it allocates whatever a packet announces, up to 512 MiB, and panics on an
empty packet or an address with no end, in a goroutine of its own, where we cannot recover. So packets are checked before it sees them.
It also hangs up on a server that is silent for its first second, which on a busy machine would let mail through unseen; we override that.

**Memory.** We could have spooled large messages to disk, but the signature and the fingerprint both want the whole text, and a milter with no files is easier to confine.
Messages share 256 MiB, and one that finds no room passes uncounted. With 100 connections each sending three hostile messages of 6 to 38 MB at once, all 300 were
accepted, 42 of them counted, and the process peaked at 388 MiB. So a sender with that much bandwidth can get mail past unseen.

**Cost.** We sent messages of 11 KB through Postfix with `smtp-source`, once, on three cores that also ran seven nodes. One at a time, they took 10 ms each with the milter and
4 ms without. Twenty at a time, 288 a second passed with it and 792 without, and the milter used 3 ms of CPU for each.

**Whose name goes into a stamp.** The design asks for the authenticated sender. The envelope's and the From address are not authenticated. The client's address is, but a
botnet has thousands. So it is the DKIM domain, with three refinements:

- One signed copy can be sent on to every gateway. So a copy is stamped only where it was signed to the recipient. A mailing that is signed but sent by Bcc is
  therefore never stamped, only claimed.
- A mailing service signs for all its customers, who could frame each other under its domain. If the author's own domain has signed, only that counts.
- Unsigned mail has no sender to put in, and not stamping it would spare the botnets. It is stamped under its text, a name that signed mail is never judged by.

**Signed mail is not claimed as well.** That would catch a run that is both signed and personalised, which `dkim` misses. But it would let T liars mark any newsletter
whose text they know, which is what `dkim` is there to prevent.

**Forged headers.** Postfix looks for a header from the top for each removal, so we cap them at 100, and reject a message with more. To deliver it would break
the promise that ours is the only one. While the milter is down nothing removes them, hence the `header_checks` line in the guide; the test of faults runs with it.

**Fuzzing** found nothing more: 760,000 inputs to the fingerprint, 450,000 messages and 368,000 streams of packets through the whole milter. What we did find came from
writing hostile shapes by hand and measuring their memory ([fingerprints](fingerprints.md#what-went-wrong)).
