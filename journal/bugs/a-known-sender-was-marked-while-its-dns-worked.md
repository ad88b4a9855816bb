# A known sender was marked while its DNS worked (M94)

**Found by** a tester, with real Postfix.

**How it showed.** Its valid mail got `popular` if the milter was paused for 4 s during the lookup, if one query was lost, or if a mailing service had signed on top and that one's DNS was silent.

**Cause.** Keys were looked up in turn, under one deadline of 3 s. That ran on through a pause, the first signature could use it up, and Go's resolver asks again only after 5 s.

**Fix.** All keys are asked for at once, and again after a second. The 3 s are counted in turns, of which a pause uses one, and a lookup whose time ran out in it is made again.

**Cost.** A message can have eight lookups open, where it had one, and each signature's header is parsed twice. If the system's first name server is dead, both tries go to it, and the mail is still taken as unsigned.

**Tests.** `TestASignatureCountsWhileItsOwnDNSAnswers` and `TestAPauseDuringALookupCostsNoSignature` in `internal/mail/scan`.
`TestAMessageKeepsItsDateHoweverLongItsScanTakes` held its scan up with a lookup that never gave up, which no longer can; it now makes it wait as long for a parser.
