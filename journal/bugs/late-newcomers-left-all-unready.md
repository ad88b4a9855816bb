# Newcomers that started late left the whole network unready (J9)

**Found by** a model that tested the operator's tools on real processes, and had not written the code.

**How it showed.** Six relays joined five founders. Five started just after their version began, and one did not. All ten signed no tally, and were not ready.

**Cause.** From a version's first epoch, newcomers counted in the committee's size, since they may have signed receipts and lost them. Five whole members of eleven were too few.

**Fix.** A page says whether its sender is at its first start. Such a mate has lost nothing, so once the keeper has all its reports it is left out of the size.

**Cost.** A bit in a page. A newcomer that is restarted before it has caught up counts as before.

**Test.** `window.TestNewcomersThatStartLateWaitForNoOtherNewcomer`.
