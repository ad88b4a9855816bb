# Without Dovecot's recipe, a sweep moved mail that its reader had fetched from Junk (U250)

**Found by** the sweep's second reader, a model.

**How it showed.** A filter filed a spam in Junk, its reader moved it to the inbox before any sweep ran, and the next sweep put it back. So it did if the mail program dropped keywords.

**Cause.** Only the recipe marks such a move. Judging by `date.saved` in the inbox had [failed](../sweep.md).

**Fix.** Junk numbers its messages in order, so a missing UID shows that something has left. If Dovecot's settings have no recipe for the folder, a sweep moves a message only if no missing UID can be later than its delivery, and otherwise names the user and the setting. A `date.saved` that is too late only widens the doubt.

| option | why not |
|---|---|
| refuse to sweep without the recipe | it stops sweeps that are sure to be right |
| use the gaps with the recipe too | a user who empties Junk would not be swept, for no gain |
| keep a file of what each sweep saw | the sweep has no folder, and its first run would need this rule anyway |

**Cost.** Without the recipe, spam stays in the inbox of a user who has emptied Junk, until a later message stays there. A sweep with something to move runs `doveadm config` once.

**Test.** `e2e/mail.TestASweepLeavesWhatItsReaderHasFetchedThoughDovecotHasNoRecipe`, `sweep.TestAGapInJunkSparesOnlyMailThatCouldHaveFilledIt`. The marked test had the recipe, and went around it with `doveadm move`. It now uses a folder that the recipe does not watch, a reader's own IMAP commands, and four kinds of storage. An administrator's `doveadm move`, at a site with the recipe, still shows nothing. That case stays open, as `TestASweepLeavesWhatAnAdministratorHasFetched`.
