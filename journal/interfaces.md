# The API's slowest calls

**The problem.** Timing each interface showed that every page of the list scanned all of it, and that a batch's stamps were checked one by one.
Timing them again showed that `tallyfold popular` took ten times as long as its calls, since it wrote each cell by itself.

Medians in ms of one client at a node that lists 20,000 items, in three alternating runs. The seven nodes had three cores of a machine whose load was over 200, so calls that did not change vary twofold.

    go test -tags mail ./e2e/mail -run XXX -bench Interfaces -benchtime 1x

| | change | before | after |
|---|---|--:|--:|
| the list, in pages of 100 | an order for each epoch's table | 419, 242, 330 | 140, 156, 139 |
| in pages of 5,000 | the same | 63, 54, 64 | 39, 54, 45 |
| 160,000 items, with no HTTP (`BenchmarkAllPages`) | the same | 502, 536, 482 | 157, 151, 139 |
| `tallyfold popular` | that, and a buffer | 584, 616, 666 | 249, 275, 273 |
| 1,000 stamps, `wait=none` | 64 are checked together | 69, 87, 86 | 70, 62, 80 |

The stamps' gain is within that noise. One earlier pair, at a load of 80, gave 58 and 29.

**Pages.** The order takes four bytes an item, and is built by the first reader. New items are merged into it, which passes over the table's slots once.
Sorting each table's next page together gained little (214 to 171 ms, one run); merging them did.

**Stamps.** The peer keeps the signatures that it has just found true, each with its key, and observes as before. So no other rule is written twice. One false stamp has its 64 checked singly.

**Left as they are:**

| | ms |
|---|--:|
| a lookup; 10,000 listed; 10,000 unlisted | 0.1 to 0.3; 38 to 69; 65 to 93 |
| DNS and Pyzor | 0.03 to 0.08 |
| the scan port: 2 kB; 8 MB | 5 to 9; 40 to 55 |
| one claim; 1,000 | 0.8 to 1.3; 47 to 68 |
| `tallyfold export` | 500 to 600 |
| a tally | 550 to 600 |

A tally is now furthest from what it could be. Its time does not move with the load, so it seems to wait for ticks; that was not traced.
An export of five million past listings took 4 to 5 s, and of 1,000, 8 ms (`BenchmarkExport`).
