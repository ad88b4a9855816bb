# Fingerprints of mail

This was the first recipe. [Keys for near copies](near-keys.md) replaced it; its code and tests are at `bc6911a`.

The network counts exact names, so the copies of a mailing need one name, and different people's receipts must not share one.
A missed campaign costs some spam. A merged password reset, at a relay that rejects, locks people out. We chose with that in mind.

## The corpus

We wrote it ourselves, having no real mail to use: `internal/mail/fingerprint/testdata` has 10 mailings in five languages, and 16 kinds of
personal mail. Each is made into 100 copies. A mailing *survives* a change if 90 copies share a fingerprint; a kind of personal mail *merges* if any
two do. The corpus shows what each rule does. It does not say how common each case is, and the rules' authors wrote it.

`go test -v ./internal/mail/fingerprint` measures the column in bold, and holds us to it. We measured the others once, on the same
messages, by patching the code; and Pyzor's digest with Debian's package.

| mailings that survive, of 10 | body's bytes | decoded words | less greeting and addresses | **less tokens, unless personal** | less all tokens | less numbers too | Pyzor |
|---|---|---|---|---|---|---|---|
| other headers | 10 | 10 | 10 | **10** | 10 | 10 | 10 |
| transfer encoding | 0 | 10 | 10 | **10** | 10 | 10 | 10 |
| character set | 5 | 10 | 10 | **10** | 10 | 10 | 10 |
| Unicode form, unseen characters | 0 | 10 | 10 | **10** | 10 | 10 | 0 |
| wrapping | 0 | 10 | 10 | **10** | 10 | 10 | 1 |
| markup, tracking pixel | 0 | 10 | 10 | **10** | 10 | 10 | 10 |
| boundaries, file names, base64's width | 0 | 10 | 10 | **10** | 10 | 10 | 0 |
| greeting | 0 | 0 | 10 | **10** | 10 | 10 | 0 |
| recipient's address | 0 | 0 | 10 | **10** | 10 | 10 | 10 |
| name in the text and in To | 0 | 0 | 10 | **10** | 10 | 10 | 0 |
| tracked links | 0 | 0 | 0 | **9** | 10 | 10 | 10 |
| encoding, markup, greeting, address and links at once | 0 | 0 | 0 | **9** | 10 | 10 | 0 |
| name in the text only | 0 | 0 | 0 | **0** | 0 | 0 | 0 |
| a number of its own | 0 | 0 | 0 | **0** | 0 | 10 | 0 |
| a random word | 0 | 0 | 0 | **0** | 0 | 10 | 10 |
| *kinds of personal mail that merge, of 16* | 1 | 1 | 1 | **3** | 11 | 16 | 13 |

None of 318 texts that differ from a mailing by one word merged with another.

## The choice

**Numbers stay.** Without them every kind of personal mail merged. The price is that one random number defeats us. No exact hash
withstands a sender who tries, and a sender who does not try is what is left to catch.

**Tokens in links are the hard case.** A tracked link and a link that resets a password look the same. Keeping tokens loses every
tracked mailing; dropping them merged 11 kinds. We tried keeping them in short mail, under 300 bytes of letters, and it did just what
keeping them always did: our spam is as short as our receipts. So we keep them where the message says that it is personal, by `Auto-Submitted` or by
a word such as "password" or "invoice", in its text or its links. The list of words fails safe: a wrong hit only loses a campaign, as it does
the phishing mail with tracked links. We added "parcel" and "download" after seeing those two kinds merge, so the 3 flatters us; then we added
the appointment to the corpus, and left it unfixed.

**What still merges:** a notice with nothing of its own, which is bulk by any measure; an appointment whose link is all that differs; and a Polish
password reset behind a mailing service's redirect. With `Auto-Submitted`, only the first does. It takes T relays within a few epochs to list one, and under
`dkim` the name is the exact body. The allow list is for the rest.

**The subject is left out,** since it is the first thing that a mailing personalises. So messages with only a subject and one company's long
disclaimer merge, unless the disclaimer follows a `--` line. We did not measure this.

**Near-empty** is under 64 bytes of letters in every text part, not counting links, names or a signature, with no attachment of 1 KiB that is
not a picture. We set it above the footers of phones and virus scanners. Spam that is one link or one picture goes uncounted.

**Not tried:** shingles, as Rspamd has. Each would be an item of its own, multiplying the reports, and a near match is what merges receipts.

## What went wrong

- A phishing link that carried the victim's address split the campaign, as its tokens were kept. Addresses now go from links too.
- The MIME library limits a message's header but not a part's: 8 MiB of tiny fields allocated 1,028 MiB. All headers now share 256 KiB, and it is 43 MiB.
- We began with NFKC, to fold lookalike letters. One Arabic ligature becomes 18 characters, and a message of them took 1.6 s and 201 MiB. With NFC it is 6 MiB.

A fingerprint costs 2.5 ms for 31 KB of text and HTML, on a shared machine. Only the first MiB of text is read as words.
