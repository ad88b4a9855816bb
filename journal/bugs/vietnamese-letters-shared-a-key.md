# Unrelated Vietnamese letters shared a key (M84)

**Found by** a tester, with real Postfix.

**How it showed.** Of 469 different passages, each sent to one of five relays, 22 were marked on arrival. None of their English originals was.

**Cause.** Key 1 takes words of five letters for rare. Vietnamese writes each syllable apart, and its few long ones are its commonest words, which every letter repeats.

**Fix.** If a sample's three words have under 20 letters together, two pairs from each third of the text are added. The rule names no language.
Of 803 passages of six sentences, 146 shared a key with another, and now none does.

We then tried the news of the NTREX corpus in 128 languages, as 999 letters of two sentences each. Before, over ten shared a key in Arabic, Hmong, Māori, Swahili and others; now only in Dzongkha, where the matches that we read had whole clauses in common. In Lao and Burmese none does, and all but one have keys.

**Cost.** About a tenth of a point of recall.

**Test.** `TestVietnameseLettersShareNoKey` in `internal/mail/fingerprint`.
