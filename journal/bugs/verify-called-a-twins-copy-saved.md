# `verify` called a twin's copy saved (V7)

**Found by** a model that reviewed the design, and had not written the code.

**How it showed.** A receipt of an item's twin, for a batch that had the report only as a copy, was `Valid`. The holder refuses such a receipt.

**Cause.** The rule was written only in the holder.

**Fix.** Both use `Inclusion.Saves`.

**Tests.** `TestATwinsCopyIsNotSavedWithoutItsPledge`. The valid receipt in `TestReports` now has its pledge.

**Cost.** None.
