# A lying source can name any holder (W402, W403)

**W403 is fixed, and W402 is open.** **Found by** a model that had not written the code, among 12 real nodes.

A stamp has no signature of its holder. So one source of three, with one member to stream its stamps, can use any honest relay's name.

**W403.** The source stamped 500 made-up items a second, each for eight honest relays. 36 of 50 real campaigns were then not listed in two epochs, and no lookup was stale.

The prover priced items from the index, which has no sources. Junk of one source can never be proved, and so was never charged. It stayed cheapest, and took every turn.

A prover now reads an item's stamps until it has seen as many sources as a proof takes, before the item gets a turn. In the same run all 49 campaigns were listed within a second. That costs two or three reads for each item with enough holders. We did not take the finder's other idea, of charging a turn that proved nothing, since that would charge the honest relays that it names.
The junk still uses up those relays' allowances, and can raise the budget of floods.

**W402.** The source stamped a campaign of four relays for all twelve members. Its count was 12, and its tally had all twelve. The fix is for a holder to countersign each stamp. That changes the form of reports, proofs and certificates, doubles what a juror verifies, and needs a rule for the stamps that are stored. We have not tried it.

**Tests.** `TestOneSourcesJunkTakesNoTurnFromACampaign`, and `TestALyingSourceAddsNoHolderThatNeverHadTheMessage`, which is expected to fail.
