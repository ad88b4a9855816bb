# CONTRIBUTING.md named files that do not exist, and `make fuzz` stopped early (T4)

**Showed.** It said to change two files together, which had been merged into one. And `make fuzz` failed at `FuzzRequest`, and ran none of the targets after it.

**Cause.** Nothing checked the names. The fuzz test wanted JSON from `GET /v1/roster`, which rightly gives the signed file; and the Makefile's loop ended at its first failure.

**Fix.** The document names `core/feed/standing.go`. The fuzz test allows a binary answer from that one call, and has it as a seed. `make fuzz` runs every target, and then names those that failed.

**Tests.** `TestContributingNamesFilesThatExist` and `TestOneFuzzTargetThatFailsStopsNoOther`, in `e2e`; `FuzzRequest`.

**Cost.** None.

**Attacked.** By reading: `FuzzRequest` excuses only a binary 200 to `GET /v1/roster`, and checks its refusals as before.

**Found by** a review of `2365766`.
