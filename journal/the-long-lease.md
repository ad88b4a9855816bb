# The long lease: 16 s, where not all members are neighbours

**The problem.** A node that only liars connect to the rest denied an item for up to 7 s after others showed it ([U7](bugs/liars-gave-heads-that-left-a-listing-out.md)). It cannot tell when a head was signed, but by its date.

A model that reviewed the design found that holding every listing 7 s longer passes the test. That test has true clocks, and gives each head at its date. We added one whose clocks are as far apart as they may be, and whose heads come as late as is of use. A sound wait is then the sum of four terms.

| term | seconds | can it go? |
|---|--:|---|
| until honest witnesses refuse a head that leaves the entry out | 2.5 | No: [sooner](bugs/liars-gave-heads-that-left-a-listing-out.md), and a hoarded head spoils any ballot |
| a head may be dated ahead of a witness's clock | 4 | **Yes,** if the witness votes only once the date has come |
| a head is fresh for | 9 | Not without [more stale answers](scoring-at-the-certificate.md) |
| the witness's clock may be ahead of the node's | 4 | No |

## What we chose

- **Where all members are neighbours, nothing changes.** A node there denies only while it hears a quorum. So networks of up to 65 keep their 8 s.
- **Elsewhere a listing waits 15.5 s,** and a witness holds its vote for a firm head until that head's date. Without that second rule the new test still found denials of 0.6 to 2.6 s, and the wait would be 19.5 s.
- **Epochs under 30 s keep the short lease** (U208). We first drew that line at 20 s. But an item whose home and twin are dead takes 18 s to certify, and was then shown after 34 s of promise 1's 40, in a network with no other load. `TestReportsThatHaveSlidAreCountedInFull` failed, since its first holders expired meanwhile. So did two tests that want a listing within 10 s of a heal.

Waiting for the date costs nothing where clocks agree. With the line still at 20 s, we simulated `silent --nodes 80 --epochs 4 --rate 0.5` with every clock up to 2 s wrong, for five seeds. No run broke a promise.

| | votes at once | waits for the date |
|---|--:|--:|
| CPU, % | 0.76 to 0.84 | 0.86 to 0.96 |
| stale, % | 0 to 0.03 | 0 to 0.38 |
| time to flag, median, s | 17.6 to 19.9 | 17.8 to 20.8 |
| time to score, median, s | 0.8 to 1.7 | 0.8 to 1.7 |

## What we did not build

| design | why not |
|---|---|
| The head says what may be shown, and witnesses time the lease once | The reviewer's. It takes clocks out of showing, but U7 is in denying, so the wait would be as long. It adds up to 2.5 s, for the next head. A witness that has just started could not vote for the next step |
| A head that proves its own freshness, by naming all votes for the one before | A lying proposer leaves a node's vote out. That node then needs the dates, and so every listing needs the long wait all the same. Followers have no vote |
| A short wait whenever nearly all have signed | Liars need only abstain, as with [revoking](scoring-at-the-certificate.md) |
| Followers of 13 to 65 members link to all of them, and need a quorum | It would close U207. But a member serves 64 followers, so such a network would have room for 64 in place of up to 346. A follower of up to 12 members has all those links anyway, and now needs the quorum |

## Costs

Among over 65 members, `popular`, the feed of changes and the refusal of spam come 8 s later. [Scoring](scoring-at-the-certificate.md) does not.
An item that was certified during an even split is listed 16 s after the heal, and no longer within 10.
**The lab's workloads have epochs of 20 s, so their `flag_s` does not show this cost.** Give `--epoch 30s` or more to see it.
