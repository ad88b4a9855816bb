# Strangers could crowd a neighbour's gossip out (found by reading, beside D2)

**How it showed.** In a test: 64 followers fill the queue of gossip with requests, and a neighbour's announcement of 100 KiB, as after a long cut, is dropped.
The guests' budget does not stop that. One that never echoes a heartbeat has its answers dropped by the link's window, before they are paid for.

**Cause.** Each guest had the share of a link, so 64 of them left a neighbour 64 KiB of the queue.

**Fix.** All guests together have one link's share of each queue and of its work, and divide it fairly. Charging for the dropped answers was the other way,
but requests that are already queued would then run up a debt that shuts honest followers out for an hour.

**Test.** `TestGuestsCannotCrowdANeighboursGossipOut` (`internal/core/peer`).

**Cost.** On a member that is short of time for gossip, followers wait behind neighbours. Guests can still use what neighbours leave of its 100 ms a second.

**Attacked.** By reading only. Answers that the window drops are still uncharged, but they send no bytes, and their work comes out of the guests' one share.

**Found by** a review of `2365766`.
