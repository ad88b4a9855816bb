# One liar buried a campaign with forgeries (Q301)

**Fixed.** **Found by** a model that had not written the code, among 12 real nodes.

Three members saved a campaign. One liar streamed forged reports of it in two of their names, and about 256 passed before each failed spot check. Two more members then saved it. All 11 honest members said `not_popular` for the 630 s that were watched. Forgeries in one stranger's name also kept ten holders at a count of 4.

**Cause.** The prover read each holder's newest row, and gave up after three forgeries until its next retry.

**Fix.** An item's first forgery voids its offer. From then on each of its rows is verified as it is read, so the next plan has only true ones.

Looking for the same mistake, we found a second form. Where a count rests on the lowest tickets, a forgery with a high ticket hid its holder's true row, and was never verified, since no proof had it. Such forgeries for half of 300 holders took a count from 276 to 137. The prover now compares a holder's newest ticket with one other, and verifies the row if its ticket is higher.

**What lost.** A first try went on from the forgery within the same request. It could list a count that only the forgeries had made worth planning, which `TestWhatIsListedDependsOnlyOnTheReports` caught as a repeat.

**Cost.** An item that has had a forgery takes one more offer, and a verification for each holder. Where tickets count, a holder with several rows takes one more read.

**Left open.** A row is still counted towards its holder's loudness at the prover, and towards the first places of its allowance, before it is verified. Spot checks keep that to a few hundred rows for each time that a link is caught. We did not try to make it bury anything.

**Tests.** `TestManyForgeriesInItsHoldersNamesBuryNoCampaign`, `TestManyForgeriesInAStrangersNameHoldNoCountDown` and `TestForgedTicketsLowerNoCount`. The first also plants its forgeries before the campaign is sent, which did no harm before either.
