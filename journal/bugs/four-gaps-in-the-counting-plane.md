# Four gaps that the counting plane must close (H210, W210, S201, Q210)

**Open** in the old plane. Each has a test at `peer.Machine`, in `internal/lab/ambush/confirmed_test.go`, which must pass under the build tag `streams`.

**Found by** models that stressed and reviewed 546f15f5, and had not written it. The tests came afterwards, so that the new plane is judged by scenes that the old one fails.

| | how the test shows it | cause, by reading |
|---|---|---|
| H210 | Among 42, three relays save an item. Eight epochs later its home and twin are wiped. A fourth copy lists nothing, and the tally has one holder of four | A holder forgets a report once its delivery has ended |
| W210 | With two hops, or a sample of 30 among 45, four copies that come eight epochs apart are never listed, in a window of an hour | `Sizes.LongestWindow` is 0 for those sizes |
| S201 | Ten seconds after a general power cut, no member of 7, or of 34, signs a count | After a reboot, members wait for two epochs though every mate is back |
| Q210 | Four liars of twelve share 50 new claims a second, and then 500. An honest peer checks 9,799 signatures, and then 97,063 | Shared fakes are stored, verified and proved like mail |

Q210's test allows twice the checks for ten times the flood. Among 24 peers, with 105 and 1,050 fakes a second, the figures were 50,116 and 558,843; that scene took four minutes, and was made smaller before it was committed.
