# A listing that lapsed in an outage was never shown (K305)

**Fixed, unless half of the jurors also lie, missed it or lose their disks.** **Found by** an outside check, and traced by a model that had not written the code.

**How it showed.** All seven nodes were killed during a new listing's lease, for five epochs. No node ever gave it in `/v1/changes`. It was only remembered.

**Cause.** A start showed the entry, since its lease was over by the dates. It lapsed at once with its count noted, so nobody proved it again.

**Fix.** An entry that had expired before its lease was seen to end lapses as held. No summary overrides that note.

**What remains.** A summary cannot say whether its entry was shown. So a juror that has only the summary takes the proof for a repeat. Such an item is remembered, which scores mail, and any further copy lists it.

| option, on paper | why not |
|---|---|
| take the last summaries before a break in the heads for unshown | a quiet network's last listing may be hours before the break. After restores it would be listed again, which is U260 with an ordinary fault |
| jurors tell each other that it lapsed as held | a new message, and it needs over a third of the jury to have held it, which silent liars and one lost disk can prevent |

**Tests.** `TestAListingThatLapsesInAnOutageIsShownOnce`. `TestAListingThatLapsesInAnOutageIsShownThoughMostDisksAreLost` is expected to fail.

## Listings that were only remembered after a burst (K304)

Eight confirmed campaigns were never seen listed in a run whose nodes were stale for 35 to 45 s. That run was not repeated. We staged two ways to the same end, in virtual time.
One is the bug above. In the other the jury lists an item and makes no pulse, so every node is stale for the entry's whole life. The entry is then among the changes, which say `stale`, and lookups give it as remembered.

We left that so. To prove such entries again would repeat every listing of an overload, in the overload. `TestAListingWhoseWholeLifeIsStaleStillReachesClients` has the scene.
