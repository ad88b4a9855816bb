# Liars' seals filled the disk budget (Q303)

**Fixed.** **Found by** a model that had not written the code, among seven real nodes.

Two liars streamed true claims and named them in seals. The shelves grew past half and three quarters of a budget of 1 GiB, to 927 MiB. Every honest member then refused mail, and would have for a week.

**Cause.** A seal's row was taken off its link's debt before its holder's share of the disk was asked. So even rows that the share refused were forgiven.

**Fix.** A row is forgiven only once the share has paid for it. The same run now stays at 526 MiB for 15 minutes, and mail is taken and listed.

The finder's two leads were true too, and Asks alone filled a disk in a simulation. An Ask's reports were all judged against the allowance before any was counted, and every old shelf had an allowance that no budget paid for. They now count as they are judged, and on a half-full disk a late one takes its holder's share.

Liars could also fill a small disk within their allowances, which at the default plan come to some 5 GB a week for each. From three quarters on, allowances now shrink to what an eighth of the disk could keep of the liars' for a window.

**Cost.** From three quarters on, heavy honest mail is slow too, and is saved only within its holder's share. On a half-full disk, a late report that has not come by its stream waits for its holder's share before it is sealed.

**Left open.** No allowance falls under 16 reports an epoch. With epochs of seconds and a window of thousands, that can still fill the least budget.

**Tests.** `TestSealsAndAsksTakeNoFloodPastThreeQuartersOfADisk` and `TestLiarsWithinTheirAllowancesLeaveRoomForLightMail`.
