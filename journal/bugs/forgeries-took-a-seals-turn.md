# Forgeries took a seal's turn

**Fixed.** **Found by** a model that had not written the code, which saw that a test's limit had gone from 1 s to 3.

An Ask of nothing but forgeries used up a member's turn to seal, so the true reports after it waited for 2 s. A turn that seals nothing is now given back.

**Cost.** None that we could find. **Test.** `TestForgeriesCloseNoHonestPath`, with its first limit.
