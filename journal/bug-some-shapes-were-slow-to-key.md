# Some shapes of mail took ten times the stated time to key (M63)

**Found by** a tester, on real processes, and by trying other shapes than the benchmark's.

**How it showed.** The stated worst is about 60 ms. Lines that nearly match a boundary, seven parts deep, took 700 ms; soft line breaks 200 to 300 ms; filler in kana 250 ms; HTML of lines that are only `<`, 290 ms.

**Cause.** The limits were on the text that came out. These shapes yield none, so all of each was worked through.

**Fix.** There are limits on encoded bytes, on lines that begin with `--`, and on characters of the scripts without spaces. A line that cannot be markup is not matched against the pattern.

**Cost.** Text that lies behind so much padding has no keys; 512 KiB of other padding already did that. No key changes in the SpamAssassin corpus.

**What remains.** Each shape alone now takes under 50 ms, but for 8 MiB of one-letter header lines, at 70 ms. The limits add up, and the worst that we could make of them together takes 105 ms, on an idle core.
To halve that would take lower limits on text, which would change the keys of large, honest pages.

**Test.** `TestWhatYieldsNoTextIsReadOnlySoFar` in `internal/mail/fingerprint`. `BenchmarkHostile` times the shapes.
