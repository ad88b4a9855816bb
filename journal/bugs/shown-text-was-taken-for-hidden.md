# Shown text was taken for hidden, and other faults in what is spared (X1, E26, E8)

**Found by** a model that tried public bug reports on the programs, and had not written them (X1), and a model that tested the mail connectors, and had not written them.

**How it showed.** Two letters under one banner shared a key, if each was `visibility:visible` inside a hidden element (X1). A Chinese reply was marked (E26). A spam of 150 words was never marked if a logo came first (E8).

**Cause.** No style was read inside a hidden element. The colon of "Re:" had to be ASCII. A picture before the sixth word spared a message, whatever followed.

**Fix.** A message is spared if a child's style, a later declaration or a style sheet may show its hidden words. The subject is folded first. An element on top spares only under 120 words, or words with the cues of a legal notice. A link that is written out spares as before. No key changes.

**Test.** `TestWhatIsShownDecidesWhetherMailIsSpared`.

**Cost.** A remote picture above a long footer with none of the cues can now be marked. On SpamAssassin's corpus, marks catch 1.7% of spam where they caught 1.6%, and still no wanted mail.
