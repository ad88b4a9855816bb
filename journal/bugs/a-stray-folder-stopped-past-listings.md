# A stray folder stopped past listings (J81)

**Found by** a model that tested the operator's tools on real processes, and had not written them.

**How it showed.** With rsync's `.rsync-partial` in `data/remembered/summaries`, a node never saved a past listing, and was never ready. A copy `network-ID.bak` in `data/` stopped its start.

**Cause.** Any unknown name was taken for a half-written file, and a folder with something in it cannot be removed. The copy was taken for another network's mark.

**Fix.** A node deletes only its own temporary files. The same mistake, found by reading, made a stray name in `data/pleas` a damaged plea at every start.

**Cost.** None.

**Tests.** `TestWhatOthersHaveLeftInTheFoldersIsLeftAlone`, `TestACopyOfTheNetworksMarkIsNotAnotherNetworks`, `TestAStrayFolderIsNoDamagedPlea`.
