# Replacing disks in turn lost past listings (U42)

**Found by** a model that tried the journal's suspects on real processes, and had not written the code.

**How it showed.** Five members remembered 150,000 listings. Each in turn got an empty `data/`, and the next waited for `/v1/ready`. All then denied half of them.

**Cause.** Being ready did not wait for the fetch of past listings, so each disk went before its successor had a copy.

**Fix.** A node is ready only once its walk has ended and a flush has followed (`Store.Whole`). That flush does not give way on a busy machine.

**Cost.** A node with an empty disk is ready only after the fetch: 35 minutes for a full week, by the pace of 128 KiB a second. One that was away for over three epochs takes about a second more.

**Tests.** `remember.TestAStoreIsWholeOnlyOnceAllThatItFetchedIsOnDisk`, `node.TestANodeIsNotReadyWithoutItsPastListingsOnDisk`.

**One run is unexplained.** Before any fault, the script of U43 once found 998 of its 1,000 sampled items remembered by all five. It does not say what the other two were.
We could not have that again. Two more runs had all 1,000. Two others looked up every item at every node, and found all of 100,000, and all of 150,000 with the nodes overloaded on one core.
