# A node refused mail while its disk was full of expired shelves (V303)

**Fixed.** **Found by** a model that reviewed the design and had not written the code, in a test.

With a budget of 4 MiB and no window, mail rose from 2 to 8 a second at each relay. It was refused 25 epochs later, when nine tenths of the reports had expired.

**Cause.** From half of its budget, a peer dropped one shelf an epoch, and gained a larger one.

**Fix.** It drops as many as bring it back under half.

**Cost.** A flood that fills half of the budget now ends all shelves before the window at once, so late mail meets fewer of the reports that came with it.

**A late claim from before the shelves** was refused as overload, so its client sent it again for ever, and the mail behind it waited. Two other models found that by reading. It is now refused for good, with the reason. One that the node had been keeping unsigned is given up, as an unsaved report on a dropped shelf is.

**Tests.** `TestOldShelvesMakeRoomForNewMail` and `TestALateClaimWhoseShelfHasMadeRoomIsRefusedForGood`.
