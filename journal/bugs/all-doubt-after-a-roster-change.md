# Most peers doubted for a moment after a roster change (T130, U26)

**Found by** the third soak. It cost time, and no answer was wrong. But promise 1 excuses nothing at a change, and a listing must last an unbroken epoch.

**How it showed.** Seed 8120105 of the soak has 40 peers, epochs of 16 s, and a new roster in each of three epochs in a row. About 4 s into the last two, most honest peers said `stale` for one or two seconds, with "too few sound witnesses have signed a head".
They went on listing all that they had.

**Cause.** A version's first firm head must name a closing head of the one before. So two ballots run in turn, while the last firm head ages. At `0f7985db` the firm heads came at 77.5 s and 84.1 s, with the closing one at 82.1 s.
[We had seen the doubt](../roster-change.md), but not that it can break a promise.

No one hardship is to blame. The seed still failed without its late liars, without its slow hardware, without its pause and cut, and without its garbled and conflicting messages. With no attack or fault at all it passed.
With true clocks it passed too, though the doubt still came once.

**Fix.** A closing head takes the votes of a firm one, and now serves as one. A model that had not written the code proposed that. Three things had to be added:

- It must be dated within 4 s of the change. So it is old before the 21 s of the next version's first head are over, and no witness is written off in it.
- It has no past, so the node keeps that of the head before.
- It may leave out what a bare head of the next version has named. So any firm head that leaves out a waiting listing now starts its lease anew.

**Cost.** A denial may name a head of the kind `closing`.

**Tests.** `ambush.TestARosterChangeMakesNoWaveOfStale`, with wrong clocks. `TestTheSeedWithThreeRosterChangesInARow` is unmarked, but had begun to pass by luck before the fix.
