# Cleared mail was refused while its node doubted the list (F1)

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** Two of five members were down, and a third restarted. Its relay then refused a cleared newsletter that had been reported as spam.

**Cause.** An item whose status was `stale` lost its `cleared`. In a doubt that was so of the cleared key, while the spam key was still `popular`.

**Fix.** A clearing is left out only if the node itself is stale.

**Tests.** `TestADoubtAboutTheListHidesNoClearing`.

**Cost.** None.
