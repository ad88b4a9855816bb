# Some shapes of mail took ten times the stated time to key (M63)

**Found by** a tester, on real processes, and by trying other shapes than the benchmark's.

**How it showed.** The stated worst is about 60 ms. Lines that nearly match a boundary, seven parts deep, took 700 ms; soft line breaks 200 to 300 ms; filler in kana 250 ms; HTML of lines that are only `<`, 290 ms.

**Cause.** The limits were on the text that came out. These shapes yield none, so all of each was worked through.

**The first fix** put limits on encoded bytes, on lines that begin with `--`, and on characters of the scripts without spaces. But limits add up: a message that reached them all took 105 ms.
Among 80 more shapes, some took as long alone: boundaries of 69 characters eight parts deep, 112 ms; one Cyrillic letter over and over, 91 ms; a `Content-Type` of 250 KiB, 87 ms.

**Fix.** Every kind of work is counted in steps, against one limit, which replaces the four on text and its encoding. A kind's weight is the time of its worst shape, so no mixture takes longer than that.
Only 8 KiB of a `Content-Type` is parsed. The tests of a character's script, and of a line for markup, give the same answers for less, so that the limit still has room for 512 KiB of text. The worst shape now takes 53 ms.

**Cost.** Plain text and HTML share that room. Text that lies behind so much padding has no keys. Of 13,954 real messages one, of 540 KB, lost its key, and no other changed.

**Tests.** `TestEveryKindOfWorkCountsAgainstOneLimit` and `TestWhatYieldsNoTextIsReadOnlySoFar` in `internal/mail/fingerprint` count bytes. `BenchmarkHostile` times the shapes.
