# Late copies never raised a count (W7, H4, G2)

**How it showed.** Four relays of twelve had an item, so it was `reported`. Three more got it in a cut of four epochs. After the heal its tally was 7, over the bar, but its listed count stayed 4.

**Cause.** A holder renewed no report of an item that it listed with any count. Without a fresh report nothing was proved.

**Fix.** What is listed plays no part in whether a report is renewed.

**Test.** `TestLateCopiesRaiseTheCountOfAListedItem` (`internal/lab/ambush`).

**Cost.** A renewal for each late copy of a listed item.

**Found by** three models that tested storage, a record of requests and the default settings. None had written the code.
