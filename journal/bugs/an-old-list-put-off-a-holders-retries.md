# After a cut, a congested holder put off its retries again (P31)

Test: `ambush.TestAHolderWithSlowLinksRetriesAboutAsSoonAsOthers`.

**How it showed.** A holder with a queue on its line, whose list had been old for a second, first retried a report after 14.2 s, where others take 6.4. In epochs of 20 s, such a delay is what left items unlisted in [L41](a-congested-holder-did-not-follow-its-keepers.md).

**Cause.** L41's fix puts a retry off only after an overload. But it read that from the reporter's window, which an old list opens too, and any long cut or pause makes a list old.

**Fix.** Only an overload counts for that. The window is as it was.

**Cost.** Congested holders retry sooner after a cut.

**Found by** a review of the fix for L41.
