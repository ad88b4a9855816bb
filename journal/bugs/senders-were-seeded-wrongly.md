# Spammers were learnt as senders, and true senders were not (E12, E14, X4)

**Found by** a model that tested the mail connectors, and had not written them, and (X4) a model that tried public bug reports on the programs, and had not written them.

**How it showed.** `senders seed` learnt from mail marked `spam` (E12), and from none if the server's name had a job id (X4). The milter learnt from mail whose subject Rspamd had tagged (E14).

**Cause.** Two statuses were missing from a list. The names were compared as hosts. That action of Rspamd's adds no field.

**Fix.** The list has them, a name ends at its slash, and the recipe adds `X-Rspamd-Action`.

**Test.** `TestNoMarkOfOursIsWantedMail`, `TestAllOfAServersOwnResultsAreRead`, `TestMailWhoseSubjectRspamdTagsTeachesNothing`.

**Cost.** None.
