# A copy with another number or `Reply-To` shared the key that refuses mail (F76)

**Found by** a model that read the fixes of the mail connectors, and had not written them.

**How it showed.** In a test, reports of a copy that added a telephone number, or a reply address, made its original `spam`.

**Cause.** The key of the whole had the words, links and files, and no digit or header field.

**Fix.** It has the words with digits that the text shows, outside links and addresses, and every address in `Reply-To` but the author's. `From` is still left out, since a campaign may vary it.

**Tests.** `TestNoTwoMessagesWithOtherLinksOrFilesShareTheirWhole`, `TestReportsOfACopyWithItsOutlineDoNotMarkTheOriginal`.

A first form hashed only the digits, so `$club24` and `$thief24` were the same (F76). The figures below are of that form.

**Cost.** Of the corpus's 637 spams that can be marked, 83 repeat an earlier one's whole, where 102 did. Five are at least its fourth copy, where seven were. The rest still get hints.
