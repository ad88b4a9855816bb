# A kept message's copy was dated late (F87)

**Found by** a model that tested the mail connectors, and had not written them.

**How it showed.** After an outage of 26 minutes, `watch` gave the milter's kept mail the time at which the node came back.

**Cause.** One field was both when a copy came and when it was noted.

**Fix.** `at` is when it came. `watch` tells new copies by `noted_at`, which a copy has if that was later.

**Test.** `TestACopyThatWaitedIsDatedWhenItCame`, and a case of `TestNoCopyThatWentUnmarkedIsPassedOver`.

**Cost.** One more field in the API.
