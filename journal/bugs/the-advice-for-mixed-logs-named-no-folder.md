# The advice for mixed logs named no folder (J110)

**Found by** a model that tested the operator's tools, and had not written them.

**How it showed.** An old backup was unpacked over an upgraded folder. The node refused to start, and said "empty the folder". An operator who took that for the node's own would lose its keys.

**Fix.** The error names `data/`. It costs nothing.

**Test.** `TestTheAdviceForMixedLogsNamesTheLogsFolder`.
