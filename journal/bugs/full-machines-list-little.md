# Full machines list little (L130)

**Open.** This is what the fix of [L111](a-proposer-starves-on-a-full-machine.md) left. Items are listed late or never, and nodes say `stale`. None denies an item that is listed, and nothing saved is lost.
`TestSlowCoresGoOnListingAtFiveTimesTheirCapacity` and `TestFullMachinesRecoverFromACut`, in `internal/lab/sim`, are **expected to fail**.

**How it shows.**

- `siege` with 1,000 real peers on 32 cores: 46 to 67% of the answers were stale, and every item was late.
- 1,000 peers on 112 cores that were 55% busy had a site cut off for 15 s. They did not recover while mail flowed, and 2,415 items were never listed.
- Simulated cores that get five times their capacity list about a quarter of their best.
- 84 simulated peers on full machines list 11 items late, and 125 after a cut. With a third more speed they list none late.

**Causes, as far as we traced them.** [The pace](../strain.md) governs only the sending of mail. These costs do not shrink with it:

- Taking mail in, checking its stamps and logging it.
- Updates. Each costs every peer a certificate and a sync, and a late jury still makes three or four a second.
- Jurors. A late jury is widened and its stand-by is called, so over 300 work where 105 did.
- Frames, heads and the liars' junk.

During a cut, retries and fallbacks more than double what is carried. After the heal one pace holds all holders alike, so the largest relays' mail waits longest.

**Tried.** Having all recounts wait for a full jury helped a little, and is kept. Having starved peers heed their jurors at once halved the listings. [strain.md](../strain.md) has both.

**Left to try.** Check a held report's stamp only when it is sent. Lengthen the beat with the strain. Let a cut slow retries as a press does.

**In three sites, at `873f100e`.** Among 1,000 peers on machines 53% busy, a 15 s cut of one site lost no item, but 2,751 counts were late. A second roster change, two epochs after the first, left 173 items never listed.
See [the runs](../three-sites.md#what-the-last-four-clusters-showed), and [what a change costs](../roster-change.md). No test reproduces that second overload.

## A regression: the overload outlasts its cause

`TestPromiseOneReturnsAfterTenTimesTheCapacity` passed at `a4c60e4b`. **It fails now, and is marked,** with its limits and seed unchanged.
A starved node takes about 550 of the 1,000 deliveries that it is offered each second. So the surge ends at 22 s, but its mail goes on coming until about 51 s, and items that then fall due are late or never listed.

We suspect, and have not shown, the rule that puts a starved node's ticks before its mail (`10874d81`, `bae47388`). That is also what lets `TestSlowCoresGoOnListingAtFiveTimesTheirCapacity` pass.

| tried, and not committed | outcome |
|---|---|
| Undo `95af1d3e`, at which the test turned | Its seed passes, by luck: two other seeds fail either way |
| Hold earlier epochs' mail back while pressed, or at any slow tempo | No change |
