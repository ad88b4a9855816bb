# Behind Postfix and Rspamd, a known sender's mail was marked (M20)

**Found by** a tester, with real Postfix and Rspamd.

**How it showed.** Validly signed mail, with `c=simple` and a subject that was empty or folded after the colon, got `popular` where the milter alone said `known`.

**Cause.** As a milter, Rspamd rebuilds each field as `name: value`. What it showed the scan port was not what had been signed.

**Fix.** The guide's recipe for Postfix now puts our milter first, and has Rspamd score its header. Taking the space out again cannot work: signed mail comes both with and without it.

**Cost.** Postfix calls two milters. Whoever sets Rspamd up the old way still has the fault.

**Test.** `TestBehindPostfixAndRspamdAKnownSenderIsKnownHoweverItFolds` in `e2e/mail`, which takes the recipe from the guide.

**Attacked.** It held. The tester noted that the new recipe could [report authenticated users' mail](own-users-mail-was-reported.md) (M33).
