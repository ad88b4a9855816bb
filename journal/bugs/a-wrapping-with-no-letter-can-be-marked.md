# A wrapping with no letter in it can be marked (M120)

The copy key is all of a message's words, less names. If those are only a banner and a footer, every such message has one key: one that says it all in
its subject, or brings a bare link, or says "Thanks, Ada".

[Sparing](../sparing.md) catches these where something shows that a letter is missing: a link, a picture or a `--` line among the first words, or a ruled line at the very start.
With none of those, a footer has the form of any spam, and a link between two paragraphs that of most. No key may depend on the link.
Hashing the subject in would part them, but would lose every campaign that varies its subject, and would let a reported key give a subject away.

It takes unsigned mail with the same wrapping at four relays within ten minutes. `TestAWrappingWithNoLetterInItIsSpared` is expected to fail.

**Narrowed.** Under 60 words, a link and a footer's cue anywhere now spare a message (`TestALinkBetweenAnyBannerAndAFooterIsSpared`), which costs no spam of the corpus. Without the link the rule also spared short spam with a signature, and was dropped.
