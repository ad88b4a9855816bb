# Reading files as people save them, and which libraries do it

**Problem.** A trial with ordinary files found that a byte order mark spoilt every one, that mailboxes were silently cut short,
and that allow entries which no mail could match were taken in silence.

**Text.** Every file that a person may save goes through one call of `x/text`'s `BOMOverride`, in `internal/plaintext`. Nothing is guessed: an entry in Latin-1 is an error that says so.
We ran 159 generated variants of settings, a genesis, a card, an allow list, a token, an mbox and a message. None of unchanged content was misread.
Errors in JSON lacked a line, and a no-break space in settings was called `Â`; both are mended.

**Libraries.**

| for | | |
|---|---|---|
| mbox | go-mbox | Not tried: we could not get the module. Ours stays. It must heed Dovecot's `Content-Length`, or a sender can plant messages |
| `Authentication-Results` | go-msgauth's `authres` | Taken, for results and their properties. It reads comments and quoted strings as results, so we still blank those first. It refuses Microsoft's form, so it gets one result at a time |
| DNS | `miekg/dns` | Not taken. To unpack a query and pack its answer took 1.6 to 2.3 µs, and 1.6 to 1.8 with `x/net`'s `dnsmessage`, which we have already. Its server would add TCP, but EDNS is the handler's work either way, and we would keep our socket loop for Pyzor, and for dating a query that waited out a pause |

**Cost.** Three alternate runs on a busy machine. The mail is SpamAssassin's corpus of 6,046 messages; the mbox has an `Authentication-Results` added to each.

| | before | after |
|---|---|---|
| dividing the mbox, ms | 200, 240, 222 | 207, 187, 188 |
| and reading each header | 482, 535, 618 | 613, 599, 575 |
| seeding from it | 593, 564, 553 | 603, 558, 615 |
| reading a folder of them | 443, 366, 456 | 588, 594, 535 |
| a DNS answer to a query with EDNS, µs | 1.9, 1.9, 1.9 | 3.5, 2.3, 2.5 |

**Where an mbox is divided.** At a dated `From ` line after a blank one, or at any likely one that a header follows. A writer that escapes only those after a blank line
thereby lets a sender plant a message, and every writer does if the line begins with a byte order mark. Five such made a domain known (M162).
Refusing a file with both kinds would refuse most that lack the blank lines, since some bodies end in one. So only `senders seed` refuses, and only if it would learn from such a message in a file that ends in a blank line.
A `Content-Length` is now checked by reading ahead, so it is doubted in a compressed file or a pipe too. One over 128 MiB is not believed.

**Whose results are believed.** Those of the topmost field's organisation. RFC 8601 has a server remove forged ones in its name, but not all do.
So the search ends at a field that found no valid signature, and at a `Received` line unless DMARC has passed.

**Junk** is told by the names of folders and labels, and by flags. A list of names cannot be whole, but a folder's special use is kept in the server's settings, not in the mailbox.
Deleted mail is left out too: to learn a spammer costs more than to miss a shop.

**Allow entries** and mail are compared in one spelling. A value with `mailto:` or quotes is left out, not mended, since a guess could allow more than was meant.
It first stopped the node, so a list that 958722a had taken no longer opened (M161). Now only a line that is no kind and value does.
We first refused a signer with no dot too, but a private resolver can serve its key.

**Smaller faults, from the same trial.**

| | |
|---|---|
| DKIM | Up to four keys of a selector are tried, with seven checks for a message, where there were four. `t=y` and `t=s` are heeded |
| the milter | It takes whichever options Postfix offers, and a client with no address |
| `doctor` | It calls the node's own check of the settings. A running node names its ports, so that new ones can be tried |
| `init` | Epochs of 1h took 11 minutes to found, 6h had not ended after 38, and at 24h authorities exit. It refuses over 1h; nothing between 1h and 6h was tried. A longer genesis still opens |
