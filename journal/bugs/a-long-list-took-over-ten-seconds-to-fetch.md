# A long list took over ten seconds to fetch (L47): narrowed

**Test:** `TestAPeerFetchesALongListWithinTenSeconds`, in `internal/lab/ambush`.

**How it showed.** With epochs of five minutes, after 14 minutes of mail, a node whose cut healed or whose disk was empty was stale for 11.5 to 12.9 s. It took about 3,000 updates. Other tests have short epochs, and so short lists.

**Cause.** Each certificate was checked alone, and a peer asked for no more until hardly any waited. So it took about 230 a second.

**Fix.** A peer with a backlog checks certificates together, as a slow one does. It asks for more once the next tick will take the rest. The test's peer is current in 6.3 s, not 13.4. With the first rule alone it took 10.5.

**What is left** (`TestAPeerFetchesAVeryLongListWithinTenSeconds`). That is 500 updates a second. A jury that makes over four a second for 20 minutes leaves more than 10 s of them (arithmetic). Only skipping the certificates of updates that a checkpoint names would end that, and
[names are too short](a-slow-node-stayed-stale-under-a-flood.md).

**Cost.** A liar's false certificate has a tick's updates checked again one by one, once in each minute of its ban.

**Found by** a tester, on real processes.
