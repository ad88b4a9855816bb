# A long list took over ten seconds to fetch (L47)

**Test:** `TestAPeerFetchesALongListWithinTenSeconds`, in `internal/lab/ambush`.

**How it showed.** With epochs of five minutes, after 14 minutes of mail, a node whose cut healed or whose disk was empty was stale for 11.5 to 12.9 s. It took about 3,000 updates. Other tests have short epochs, and so short lists.

**Cause.** Each certificate was checked alone, and a peer asked for no more until hardly any waited. So it took about 230 a second.

**Fix.** A peer with a backlog checks certificates together, as a slow one does. It asks for more once the next tick will take the rest. The test's peer is current in 6.3 s, not 13.4. With the first rule alone it took 10.5.

**What was left** (`TestAPeerFetchesAVeryLongListWithinTenSeconds`). That is 500 updates a second. A jury that makes over four a second for 20 minutes leaves more than 10 s of them (arithmetic). Only skipping the certificates of updates that a checkpoint names would end that, and
[names are too short](a-slow-node-stayed-stale-under-a-flood.md).

**Cost.** A liar's false certificate has a tick's updates checked again one by one, once in each minute of its ban.

**Fix for that.** Heads have whole hashes. An old update that a checked head leads to is logged and listed unchecked, and its certificate is checked later, 80 a second. Times are virtual, for the test's 12,300 updates:

| | checked first | current in |
|---|--:|--:|
| by hash, with the latest epoch and the heads fetched first | 106 | 13.4 s |
| and asking each neighbour for up to 256 at once, while updates are being taken so | 253 | 3.5 s |

So the checks were only half of it: 16 at a time from six neighbours is 960 a second, whatever they cost.
Holding every old update until some head names it was not built. A liar's false copy would then pass for the true one, and each such lie would need a new comparison with every neighbour.

**Cost.** For up to a few minutes the node serves those updates to nobody, and `explain` gives a head's certificate for them in place of the jury's. A head's digest has 248 bits.

**Found by** a tester, on real processes.
