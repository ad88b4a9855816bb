# A late report lists nothing (W20)

**How it shows.** Four relays get a message while one is cut off for eight epochs. After the heal its report reaches the committee, and tallies count it. But the item is listed only at its next copy, which is itself delivered unmarked.
The same follows an outage in which no jury works until the last report is old.

**Cause.** Since [W14](five-ways-through-the-window.md) a proof must have a fresh report. Commit 94f8d82a, before that, listed such items.

**Why it is hard.** A juror sees four true, old reports in either case: from an honest member after a cut, or from a liar who replays the window. Nothing in them says when they arrived.

| rule | why not |
|---|---|
| Take an old proof of what is not remembered as listed | Not every juror has every past listing. And W14's test has campaigns that were never listed, as liars who are sources can make |
| Ration old proofs | Liars would keep lapsed campaigns listed, at several times the planned rate and at no cost in their own names |
| Take one only from its path, never from another juror | With a third lying, 5/9 of the jurors lie or have a path that begins at a liar. So liars could certify one, and honest members could not |
| Take one only from the juror's own member | Safe, but it works only where every juror keeps every item, so with up to two committees, and not after an outage, when no report is new |
| Have the holder sign again, with today's date | It would count beyond its window, and a holder cannot renew a stamp |
| Have the proving member sign for it, and pay | Liars can feed honest members backdated claims, and so raise the median, as in [W17](old-reports-cost-their-holders-nothing.md) |

None of these was built.

**Fix.** The holder renews the report: it signs the old evidence with today's date. That makes a proof fresh, is paid for in the holder's own name, and counts only as the old evidence does.
We had expected to change proofs, pages and the log. But as one more form of evidence, a renewal gets paths, receipts and retries as it is, and provers and jurors did not change.

**Cost.** A liar that was among a lapsed campaign's holders can have it listed again, within the ration, as it already could with a claim. In a long cut a holder signs its backlog again every third epoch.

**Tests.** `TestMailThatCameEarlyInALongCutIsCounted` in `internal/lab/sim`; `TestMailThatWasSavedEarlyInALongOutageIsListed` and `TestLiarsPayForTheOldCampaignsThatTheyRenew` in `internal/lab/ambush`; `TestARenewalMakesAProofFreshAndCountsNothing` in `internal/rules`.
