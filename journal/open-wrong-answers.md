# An attempt at each open wrong answer (Y21, K214, J220, U49, U208, P166, B2, Y63)

These eight had [arguments](mending-the-handover.md#what-stays-and-why) for staying open, and few had a run. So we built the best fix that we could think of for each. One is fixed, one is narrowed, and six fixes broke something else.
Those are in [trials/open-wrong-answers](trials/open-wrong-answers), as patches on `6b4d7c8e`. We ran the tests nearest to each, and not all. All figures are in virtual time, and of one run.

## Y21 is fixed

The argument was that a bounded memory must forget some listing, and that a week would take 800 MB. But a juror need not be sure that an item was listed. It must never miss a listing, and may now and then imagine one, since each juror has its own salt and a majority will do.
So notes for which there is no room go into Bloom filters, at two bytes each and not eight.

We scaled the notes down to 64, cut eleven of 24 off for 90 epochs with a saved campaign, and had the rest list 270 others. The campaign was listed after the heal, and none of the oldest 200 others again. With the filters left unread it was not listed.

| filters as full as after | new items that one member takes for listed |
|---|--:|
| a week of the planned listings | 19 of 2,000 |
| a third more, for a proof within the last 23 filters | 18 of 2,000 |
| that, for a proof from the week's start | 1,911 of 2,000 |

**What is left.** A proof from over 100 million listings ago may go unheard. So may a recount, or a new wave, of an item that the same filter has. The filters take up to 192 MiB, and a restart loses them, after which a replay is heard as it was before.

## K214 is narrowed

A network of three went on after a reboot, since it had nobody else to ask. It now waits for the third member or [the authorities' word](an-ordinary-outage.md), if they have services.
Where they have none, `TestARebootLooksJustLikeAForgottenHandover` shows that the two hear the very same bytes in the harmful story and in the harmless one.

## The six that failed

With each patch the bug's own test passes, but for the second of J220, whose scene then saves nothing.

| bug | patch | what it broke |
|---|---|---|
| J220 | `miss-any-silence`: any reset of a mate's link counts as an absence | One scene of `TestAllSignAgainWhereNoReportIsLost`, in which six of seven are wiped in both of an item's committees. Its tallies stay stale though nothing is lost. This came nearest to landing. A first form looked only once a beat, and missed the cut |
| J220 | `save-once-mates-are-heard`: a holder asks for no receipt until it has heard most neighbours, or they have noticed its absence | Six tests. A report that a client awaits is not saved within 2.5 s |
| U49 | `count-with-two-thirds`: a member signs only once two thirds of its committee are Level | No existing test that we ran. But with ten liars of 16, and not nine, the member signs 0 as before. And with six of 16 down the tally is stale, which it was not. By arithmetic, a silent third does that to over four committees in ten |
| U208 | `long-lease-always`: the long lease at any length of epoch | Promise 1, for four items of five, under `silent` among 72 with epochs of 10 s. The p99 time to flag goes from 14 to 23 s there, and from 12 to 21 s with epochs of 20 s, where no promise broke |
| P166 | `reboot-waits-for-all`: a rebooted member needs a whole majority, or all members | `TestAPowerCutWhileAThirdAreSilentHoldsNoAnswerBack`. After a power cut nothing is flagged for as long as one member stays away |
| B2 | `reboot-sets-votes-aside`: an authority that is unsure of its disk sets all its votes aside | Three tests, in which a vote that was confirmed is never carried. That trades a wrong vote for lost ones |
| Y63 | `begin-without-a-handover`: a version begins once the last has been silent for three epochs | Six tests of splits, five of them by a wrong denial. `TestAnOldMajorityThatIsDownLooksJustLikeOneThatDenies` shows that the new side hears the same bytes either way |

`TestReportsThatHaveSlidAreCountedInFull` once kept the long lease from epochs of 20 s, and now passes with it. So that line could move down from 30 s, at the price of 8 s in the lab's time to flag.
