# Sharing a full jury

`hostile` with `dkim` [broke promise 1](breaking-mail.md#a-jury-that-is-full) at 200 nodes, 146 and 152 times. We had blamed long proofs, and a ranking that put
the largest relay last. Mending both left 58 violations. The rest were at the members, where we had not looked.

Figures are measured unless they say otherwise. Runs are on real processes with each item's steps logged, and without the trace's two cuts, but for the last two rows below.

## Shorter proofs

| Option | |
|---|---|
| **Leave out what an excerpt's start and end share with the one before** | Chosen. By arithmetic a copy signed with 2,048 bits halves: the key goes, and the tags from `bh=` on. Reading can at most quadruple a message. |
| Send only enough holders for the promised count | It saves a fifth at most, and the next report would then be news. |
| Open a sample of the holders | That takes [more openings](proofs.md) than most campaigns here have holders. |
| Shrink bundles too | Liars choose how little their fakes have in common, and a bundle is mostly their fakes. |

The lab's padding was the same in every copy, and would have shrunk far more than RSA does, the liars' too. We first made it differ as real mail does.

## Whose proof goes first

| Option | |
|---|---|
| The load of the T'th quietest holder, as before | An item that needs the largest relay goes behind all fakes. |
| The load of the quietest | Liars claim each relay's private mail, and rank as that relay. |
| A weight that falls with age | Liars date their own evidence, and their fakes wait too. |
| **Bills: a proof's cost is poured over its holders, the lowest first** | Chosen. A large relay pays little, and padding counts. An urgent proof keeps the level that it came with, so what comes later is behind it. |

Two attacks on bills came to us while the runs went on, and neither has been played. Claiming private mail would have charged its one honest holder, so the lowest quarter are spared.
Padding would have run up a chosen relay's bill, so nobody pays over twice an even share. For the same reason a high bill alone no longer
limits a proof's room, although only 0.03% of real reports were proposed at over twice the median and 16: where most relays are idle, the median is 0.

Jurors used to count a report toward its holder's load each time that it was proposed. A third of real reports are proposed again, and we saw items of five large relays taken for loud. Now each counts once.

## Members' turns

With proposals in order, editors had next to no real proofs waiting, and items were still lost. Their traces showed three things.

1. **One fake filled every turn.** Liars had added junk in quiet peers' names. A signed copy that is in no proof is never checked, so the fake looked quiet for good. It was 39 kB, was repeated on four lanes, and no
   editor would take it: for 35 s its committee proved little else. An item is now judged by the holders of its last proof, and goes back each time that it is proved.
2. **All members proved the same few.** Fine weights had undone the rule that spreads them over a backlog. Loads now count in four steps.
3. **Each member still sent each such fake once**, three to a turn. A proof that turns out heavier than its place is no longer sent from that place.

| what had been done | seed | machines, of 8 cores | violations | flag p50, p99 (s) |
|---|--:|---|--:|--:|
| shorter proofs, and bills | 9222 | 5, from 66 to 99% busy | **58** | 11.5, 143 |
| the lowest spared; long evidence counts double | 9222 | the same | **12** | 12.4, 147 |
| 1 | 9222 | the same | **10** | 10.1, 112 |
| 2, and tries at limiting heavy proofs: four runs up to `78f2781` | 9222 | the same | **1**, 0, **5**, 0 | 7.8 to 11.6, 20 to 123 |
| fewer bytes of loud proofs, `e7cea6a` | 9222, 9231, 9232 | the same | **3**, 0, **1** | 7.7 to 9.0, 19 to 29 |
| 3, `30e3814` | 9222, 9232, 9233 | 8, about half busy | 0, 0, 0 | 5.9 to 6.2, 13.8 to 15.0 |
| `e7cea6a` with other changes, and the cuts | 9222 | 1 of 32 cores, mostly 75 to 99% busy | **2** | 9.4, 66 |
| `30e3814`, and the cuts | 9222 | the same one, full, with other work on it | **152** | 20.1, 138 |

The last change and the extra machines came together, so we cannot say how much each did. A p99 of over a minute is of mail that crowded nodes refused.
Two of the three late counts at `e7cea6a` had reached editors 8 and 17 s before any proposed them, so a crowded jury is still too slow with growth.
**No run with cuts had passed by then, and none had CPU to spare**; two of three with room since have (`3af02e5:docs/promises.md`). Both items of the first needed a holder that took them about when it was cut off, and was stale again after the heal; that run was not logged.
In a lost item of the second, a report waited 24 s for its second try, and the proof 17 s for an editor.

Claims rank in the same way. `siege` had no violation on five machines (`2de04e2`, p99 2.0 s). Nor had it on one that was full (`e7cea6a`, another seed than the one with 128), where nodes refused 35% of their mail.

## Gates

They still do not close for unstamped items that are overdue. Any sign that one committee can see, liars can make: they stay quiet there and loud at the desk. We thought of
counting only items that the member itself holds, but liars can mail it some. So a `dkim` network that has more real campaigns than its jury can take is late, and does not push back until it is short of CPU.
By arithmetic 1,000 relays at the full rate now need about 1.5 MB/s of the jury's 2, before repeats, which is too close. We have not run that.

## Quotas

A report is now charged its size, and 576 bytes at least. A lower figure would leave no room for a relay with 30 times the mean mail, all signed with 4,096 bits.
By arithmetic a member's worst five-minute epoch at 1,000 peers falls from 4.4 GB to 1.1. The lab's flood is within the quota, as it looks like a relay of twice that size.
So it costs what it did: 9 to 10% of a core and 2.5 MB/s for each peer.

## Two seeds of the soak

In 2000200288 we had thought that a fast clock was put right just before the epoch in which it had dated a copy. Logging showed that it was 7 s fast, and put right 7 s *after* that epoch
began, so a finer margin would not have helped. A holder now notes the monotonic time of each sighting, and dates it again whenever that moment turns out to be in an earlier epoch. After a restart it knows only that
the sighting was before the start.

In 2000302048 a holder's disk was replaced 2 s after it took a copy, whose one report had reached no honest member. A stamp would have lived on in its tips. Where all peers are neighbours, a signed copy now goes on spare lanes at once.
In a larger network it does not, as each copy may be stored again, and such a report is still lost.

After that, at `3bf094e`, 422 seeds from 2,000,302,000 and 34 from 2,500,300,100 passed. At `e7cea6a` or `30e3814` so did 590 from 2,000,300,000 on, 75 from 2,500,300,000, and 764 plain ones.
Some `dkim` seeds take over 6 GB, as they did before, and one soak ran out of 32 GB. We have not found why.
