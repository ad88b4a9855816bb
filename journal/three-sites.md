# This protocol in three sites

Every run here is on rented virtual machines of 8 cores, dealt out to three sites, with a round trip of 100 ms and 1% loss each way between any two.
Their traffic goes through tunnels that use their own cores. Speeds vary between runs, and processors by up to a factor of two between machines.

## The questions, written before each cluster was taken

**First cluster: 14 machines, 1,000 peers, at `e5818cad`.** One machine carries 440, so nothing smaller can answer these.

1. Does `siege` keep every promise at 1,000 peers, given room, over real delay and loss? What does each role cost there?
2. Is anything lost, or any answer wrong, when at peak load: 5% restart while half of the peers get one item; machines lose power, and with it unsynced writes;
   a machine is destroyed and its peers return with empty disks; disks are slow; a site is cut off; the roster changes?

Plain `siege` filled those machines, and so a late item could not be put down to a fault. The second question was then asked of 700 peers, with the full mail.

**Second cluster: the same, at `9703fb2c`.** The first run's recounts failed and multiplied, and no simulated network of 70 to 126 peers did that. Does the rewritten jury?

**Third cluster: 48 machines, 2,500 peers, at `dea554e8`.** That is about the least size with two hops and two juries by default, and none such has ever worked. Does it, and what grows?

**Fourth cluster: 14 machines, 1,000 peers, at `dfb2b01d`.** With real epochs of five minutes, all that is kept for an epoch is 15 times as large. Do the promises hold, and what memory does it take?

**Fifth cluster: 70 machines, 2,500 peers, at `a21b51e9`.** Several machines of the third were full. Do two hops keep every promise when none is?

**Sixth cluster: two networks of 1,000 peers on 14 machines each, with packets of 1,500 bytes, at `9b335466`.** Much of the node has been rewritten since the first.
Do the failures still lose nothing, now at full size and mail? And has the jury's fix mended five-minute epochs?

**Added to it: 70 machines, at `4ec54acc`.** A slow peer now puts its list first sooner. Do 2,500 keep every promise? Only if so, 70 more: do 5,000?
