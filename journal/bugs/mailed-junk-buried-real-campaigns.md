# Junk that was mailed to honest relays buried real campaigns (K12)

**Test:** `TestJunkThatIsMailedToHonestRelaysBuriesNoRealCampaign`, in `internal/lab/sim`.

**How it showed.** Liars mailed 3,000 junk items a second, each to three honest relays and one of their own. 11 of 20 real campaigns were not listed.

**Cause.** The junk made every honest holder loud, so the ration held real items back with it. And copies for other committees' items
used up the room that a member has for anyone's reports.

**Fix.** The ration follows the median peer, and voters fetch faster: see [the burst](a-burst-was-accepted-and-never-listed.md).
Copies no longer count against the room for reports that are at home. All 20 are listed in time; without that last rule, 17.

**What remains.** Junk that is mailed to under half of the relays still makes those loud. Junk beyond the jury's hardware cannot be told from mail.

**Cost.** That of the burst's fix. The junk is listed too, since it has as many holders as a listing takes.

**Found by** a review of `2365766`.
