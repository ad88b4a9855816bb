# The plane of streams mends no wiped committee, and floods grow its heap (J210, M210)

**Open,** and only under the build tag `streams`. Both must be closed before that becomes the default.

**Found by** a model that ported the old plane's tests, and had not written the new one. No fix was tried.

**J210.** When most of a committee lose their disks, its items' tallies are stale for a window, though every report is back. The old plane signs again within two epochs, since the twin vouches for the home.
By reading: a member's statement falls only to what half of its own committee state, and a tally needs half of each of the item's six choices. So a wiped committee also costs the tallies of items whose home and twin are intact.

**M210.** Seven lying mates give one member of 1,000 true claims for eleven minutes. It stores 6.8 million, and its heap is then 1,112 MiB. The old plane's test allowed 1,280 MiB; this one allows 300.
The cause was not traced. The tables of recent shelves are in memory, and are the likely one.

**Not shown:** a week's window among 1,500 whole peers. A scene with two versions and three minutes of virtual time had not ended after 15 minutes of a core, and was not kept.
