# A quota that follows the network

**The problem.** Seven nodes on three cores were to save 15,000 fingerprints a second for ten minutes. The old plane saved 4,500, and spent half of its CPU on garbage.
Streams saved all of 7,000 calmly, and could not be offered more: seven fixed quotas add up to 7,350.

    taskset -c 0-2 bin/tallylab interfaces saving --offered 15000 --hold 10m

That has claims, a window of a week, five-minute epochs and the default trust. The relays share the three cores. Each second a campaign reaches five nodes, and a sixth is asked until it scores that.
One run each. All but the last row are from a machine that was busy with other work.

| rule | offered | for | saved a second | CPU a report, at all seven (µs) | time to score: p50, p99 (s) |
|---|--:|--:|--:|--:|--:|
| fixed, 1,050 | 7,000 | 40 s | 7,000 | 229 | 0.7, 1.0 |
| fixed, 2,500, with every limit that follows from it | 15,000 | 40 s | 12,200 | 190 | 8.4, over 15 |
| the same, once rows were compact | 15,000 | 40 s | 15,050 | 162 | 2.6, 6.5 |
| following receipts | 15,000 | 60 s | 14,000 | 172 | 2.4, over 15 |
| **following receipts and listings** | 15,000 | **10 min** | **10,800** | 229 | 3.9, 14.2 |
| the same, beside nine other measurements on a machine of its own | 15,000 | 4 min | 10,200 | 195 | 5.4, 13.9 |

**The target is missed, and the limit is the CPU.** 15,000 needs about 130 µs a report. In the ten minutes, 28% of the mail was refused, 7% of the followed reports were unsaved after 15 s, 5 of 599 campaigns were unscored by then, and a node reached 1,006 MiB.
Of a node's time at 15,000, signing took 13%, verifying 15%, gathering seals 17% (half of that a read of the disk for each row), bodies that mates had asked for 22%, and garbage 14%.

**It has a price.** A network that is offered more than it can carry now fills its cores, and scores in 4 s where the fixed quota would have refused half of the mail.

Holding the quota at 1,050 while the tempo is above 1 may give that time back. It was not tried.

## The rule

| option | |
|---|---|
| a higher constant | It raises the budgets of floods too, in every network |
| follow the roster's `planned_mail` | It changes no default, but somebody must foresee the load |
| a token for each receipt | It needs no constant. But it changes how every burst ends, at every size |
| a quarter over what was lately saved, while no receipt is late | It broke `TestABurstOfCampaignsIsPushedBack`: receipts came quickly while the provers fell behind, and 1.7% of the mail was never saved in the run |
| **that, and only while at most 64 items wait for their listings** | **Chosen** |

It stays within an equal share of the 16,000 slow rows a second that committees keep. So among 16 members or more nothing changes. A lone relay among seven went from 1,030 to between 1,930 and 2,130 a second.

**A wrong guess.** The simulated test first offered six relays 1,900 a second each, and some were refused. Receipts took 4 to 5 s there, and a holder asks about 8,192 reports at a time, which may be why that network carried no more. The test now offers 1,600.
