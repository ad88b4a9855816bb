# Marks for stored formats, and golden folders

**Problem.** Nothing showed that a folder still opens after a change. The log's contents changed three times under one mark, and past listings, senders, settings and the authorities' files had no mark at all.

## Marks

| option | |
|---|---|
| a header or field in each file | Eleven changes of format, each with a migration. A record is named by its hash, which a signed roster holds, so it cannot get a field. Operators would have to keep a line in the files that they write. |
| a version in each name, as the log has | The same migrations, and `node.toml` and `allow.txt` are named in every guide. |
| **one `formats.json` in the folder** | No file changes, so there is no migration to interrupt, and 958722a can still read these files. A folder without it has version 1 of everything. |

A file that is copied alone, or an old `data/` that is put back, does not bring its mark. So a format's next version must also take a new file name.

Each mark is tied to a golden file: today's program reads the file, writes it again, and must give the same bytes. Settings and the allow list are only read.
The log's tie covers its framing and each record's header. What the bodies mean is held by the next test.

## Golden folders

`e2e/upgrade/testdata/958722a.zip` (214 KiB) has six peers, a follower and four authorities. That commit's programs ran for seven epochs, admitted a peer, and were killed: the authorities in mid-vote, and one peer with mail that it had told nobody of.
The test resumes the nodes with clocks that go on from that moment. That needs one option, `node.Options.ClockOffset`. An epoch of years would have needed none, but then no listing would have lapsed.

To see that the test can fail, the replay was made to skip each kind of record:

| skipped | result |
|---|---|
| observations, receipts or updates | fails: a report, its receipts or a certificate differs |
| the mark of having caught up | fails: the nodes are not ready in a minute |
| batches alone, or shares alone | passes: each holds the same reports |
| both | fails: a wiped holder's report is not counted |

## Folders of 2365766

The same writer made folders with that commit, though with no vote under way, and today's program was run on them.

| | |
|---|---|
| keys, genesis, rosters, contacts, settings, allow list, senders, past listings, motions, pledges | They open unchanged, and those that the program writes are written back byte for byte. Nothing needs migrating. |
| votes | They are read. They have no witness, so the authority takes its folder for a copy, and hears the others before it votes. |
| the log | **Its signatures forbid it.** A receipt then signed an epoch, a committee and a root. It now signs the roster version too, and only the members could sign again. The log lasts a few epochs. A node refuses it, and says to move it away; with that done, it starts. |
| the authorities' records | **So do these.** A record now counts only if a signed roster names its hash, and those rosters name none. Trusting the files would bring back [the bug](bugs/authorities-voted-without-records.md) that this rule mends. They are ignored, so the authorities forget used invitations and dropped peers. |

So no file of such a network forces a new founding, as the guide had said. A whole one has not been run after such an upgrade.

## Remnants

Gone are the cases that only explained programs which were never released: their receipts, their paths at an authority, their records, memos and witnesses.
`formerNames` stays, though it was on the list. It is how a follower learns that a host speaks only an earlier protocol, and protocol 5 has been released.
