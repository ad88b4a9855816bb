# A fast clock at an authority froze the roster (O401)

**Found by** a model that tested the operator's tools, and had not written them.

**How it showed.** A lone authority ran for some seconds with its clock a year ahead, while a `leave` waited. It signed a version from epoch 7,884,006. Each version must begin after the last, so nothing could change for a year.

**Cause.** The members' clocks guarded only the reseed, and no request, vote or drop.

**Fix.** The authority keeps the epoch that each member last named, for an epoch of its own listening, so a leap shows at the next step. It takes no part in a version while those who are behind it outnumber the rest, unless the rest are half of the members. Once the reseed is a day overdue by its clock, it needs that half to confirm the date.
The finder proposed to hold only the ballot. But the date is chosen in the second agreement, and a clock can leap between the two, so the whole council waits.

**Tests.** `TestAFastClockDatesNoVersion` and `TestAThirdWithSlowClocksHoldUpNoVersion` (internal/authority/service).

**Cost.** While over half of the members are away, the services stop signing two days after the latest version began, and liars can stop them sooner by naming an old epoch. Signing offline still works.
An authority that hears no member at all can still date a version up to those two days ahead.

**Beside it,** the tester saw that `rekey` left the old key in `card.json`, which `doctor` advises sending to the authorities. It now rewrites the card, as `move` does (`cli.TestRekeyGivenAgainMakesNoThirdKey`).
