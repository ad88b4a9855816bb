# A filter hides a late second wave (K308)

**Open.** **Found by** a test of [the filters](../open-wrong-answers.md#y21-is-fixed), as what they left.

**How it shows.** An item was listed, and over four million listings later its note is in a Bloom filter. Late reports of it then come, dated no later than that filter's last epoch. They list nothing, whatever their count. The item is still remembered, and any further copy lists it.

**Cause.** A filter has no epochs and no counts, so it must take any proof of its items for a repeat.

| option, on paper | why not |
|---|---|
| put the epoch in the key | a lookup must try each later epoch. At one mistake in 2,000, a week's 2,016 would hide most new items |
| a second key, for each eighth of a filter | 60% more memory, or 115 MiB, and it still hides every recount |
| hear the proof, as one in doubt | liars could have every old item listed again |
| look in the summaries | exact, but a juror would read its disk for a liar's proof, and the largest network keeps a fifth of a week |

**Test.** `list.TestALateSecondWaveIsHeardHoweverMuchHasBeenListedSince`, which is expected to fail.
