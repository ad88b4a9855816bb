# A repeated listing had the least count (K302)

**Fixed** in the one way that was traced. **Found by** a model that had not written the code, with a record of clients' requests.

**How it showed.** Six of twelve were wiped, three at a time, and a seventh came back from an absence. Lapsed campaigns were listed again, and 955 answers said `reported` with 4, for 11 holders.

**Cause.** Notes of lapsed entries were never refilled, so losses added up until most jurors lacked them. One prover then offered first proofs, which have the least count.

**Fix.** Notes are refilled, so nothing is listed again. [What has been listed](../what-has-been-listed.md) has the costs. The low counts of two earlier runs among 36 nodes were not traced, and may have been [U231](a-low-count-outlasted-the-right-one.md).

**Test.** `TestRestoresInTurnRepeatNoListing`.
