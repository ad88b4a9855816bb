# One queue for confirmed mail

**The problem.** Confirmed mail had five ways to its committee: fresh, undated, shelved under an old version, fetched from its holder's window, and renewed. Each gave some up when time ran out.
See [expiry](bugs/confirmed-reports-expired-unsent.md), [feedback](bugs/renewals-fed-on-themselves.md) and [ids and keys](bugs/late-mail-died-with-its-id-key-or-version.md).

## Keeping it

| option | outcome |
|---|---|
| Keep an epoch's file while it has an unsaved report | Our first, small fix. It keeps others' reports too, and old versions' roles, for as long as a cut lasts |
| Keep late reports in the window | As before. It has a share for each holder, and many networks have none |
| **A queue of its own, in the files of later epochs** | Chosen. Memory has only the place of each lot |

Late reports travel as renewals, since those fit the present epoch's files, receipts and probes. With no window, a member files a renewal under its original's epoch.
That first got honest provers banned: just after a roster change, a proof of an open epoch could hold a report that was too old for the version. `TestANetworkOutlivesItsFoundersInTime` showed it.

With no window, committees keep an epoch's reports for four more. A report that comes later than that meets only those that are late with it. To keep all others for it would be a window.

## Refusing

[An earlier entry](pace.md) says that refusing cannot help, as holders would not refuse the same items. That is so unless all take mail in one order.
These are simulated runs. "Five times" is the listings in `TestSlowCoresGoOnListingAtFiveTimesTheirCapacity`, which needs 1,228. The other numbers are from the surges on thin lines, the bursts and the cut of full machines.

| rule | five times | others |
|---|--:|---|
| Refuse beyond ¾ epoch at the pace, but take a little that is new. The lab tries 500 again every 0.3 s, in no order | 514 | After ten times the capacity, nodes were stale for half of the time. Reading what they refused filled their cores |
| Refused mail first, and 2 s of it ready; light new mail goes ahead. The lab defers in order | 1,154 | A listing after the relief took 8.3 s, of 7 allowed |
| The same, but hardly ever refuse | 1,421 | That listing took 45 to 60 s |
| Keep a quarter or half of an epoch ready while the surge lasts | 1,134 to 1,221 | 7 to 42 s |
| 1¼ epochs, and 0.5 s ready. The lab heeds `Retry-After` | 1,272 to 1,303, in three seeds | 5.5 to 6.1 s. But a dip of the pace refused bursts that could be carried |
| Judge by the peak that the mean holder has sent | | Those bursts pass. New mail waits behind the longer backlog |
| Judge by what this holder has sent in an epoch, and let new mail pass the backlog | 1,265 | After a cut, a large relay refused mail for its repeats' sake: 27 items late |
| **And count only what has had no try** | 1,284 | all pass |

**The cost.** At five times the capacity about a tenth fewer items are listed during the surge than when nodes confirmed all and lost most.
An overload now lasts until the relays have been relieved of it. Meanwhile holders drift apart: in P12's burst, with 10 s epochs and no window, only 1,183 of 9,000 campaigns were confirmed by all five holders within an epoch. We had guessed at least 1,800. With a window all were listed.

**Refusals must be cheap.** A second reader played a relay with one queue, which sends all its mail again after each second. Decoding what they refused then took all of the nodes' CPU, even after the relief.
A node that has refused more a second time than it could send now refuses large batches unread.

| relay | five times, of 1,228 | items late after it | ten times: listings a second | promise 1 two epochs after that |
|---|--:|--:|--:|---|
| one queue, before | 501 | 114 | 19 | broken |
| one queue, refused mail at its back | 1,213 | 0 | 319 | broken |
| one queue, refused mail at its front | 1,242 | 0 | 312 | broken |
| the lab's old one, which ignores `Retry-After` | 1,031 | 0 | 312 | broken |
| the lab's, with new mail apart | 1,284 | 0 | 83 | kept |

What is left at ten times is the cost of refusing. Its 48,000 campaigns take 150 s at 319 a second, and promise 1 falls due again after 40 s. A relay with one queue has not yet offered the new mail by then.

**What it cannot do.** The pace falls only once there is strain, so the first seconds of a burst are confirmed whatever they cost. A batch is taken whole, though it alone may take longer than the deadline. Such mail is late, and not lost.
