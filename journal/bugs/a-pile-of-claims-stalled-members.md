# A pile of one item's claims stalled members (Q300)

**Fixed.** **Found by** a model that had not written the code, among seven real nodes.

One liar streamed true claims of one made-up item for 130 s, and then asked for 1,024 receipts a second. A member was stale or silent for 82% of the next minute.

**Cause.** Nothing bounded one holder's rows of an item in the index. The ration of seals copied and sorted them all for each report that was asked about, and no budget paid for that.

**Fix.** The index takes eight true reports of one item, holder, signer and shelf. Further ones are logged, served and signed for, but not indexed. Forgeries take none of the eight places, and neither do another source's stamps, so neither keeps a true report out.
The ration, the twin and late seals now look at a bounded number of rows, which also serves for piles that are already stored. A tally is charged for every row that it looks at.

In the same run the member is now never stale, and uses 0.05 of a core where it used 0.30.

**What lost.** Refusing the surplus would let a liar spoil any seal that named one. A bound of three broke the storm test, whose holders report an item several times in an epoch.

**Cost.** Each kept report takes one more look at the index. A liar can still have eight rows of an item on each of 2,016 shelves.

**Test.** `TestAPileOfOneItemsClaimsTakesAFewRowsOfTheIndex`.
