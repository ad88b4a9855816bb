# Reading ordinary MIME

## The problem

Decoding stopped at the first flaw, and keys were made of what came before. A row of `=` in quoted-printable, a long line, or base64 in pieces left only a banner.
UTF-7 and unlabelled JIS left only a footer. Five unrelated letters were then one text. Other readable mail had no keys: an inner boundary that began
with the outer, an unindented parameter, `Content-Type: text`, a character set in `<meta>`, cp932.

## What was chosen

Two things, since no decoder will ever forgive all that mail readers do.

1. **What is not read whole has no copy key.** Every limit and failure sets one flag. So does what looks like an encoding left on.
2. **enmime** parses headers and media types, cleans quoted-printable, and converts character sets. Our header salvage, parameter patterns and metered readers are gone.

## Why not all of enmime

Its `ReadParts` was timed on 8 MiB of our hostile shapes, once each, on a very busy machine:

| shape | time | allocated |
|---|--:|--:|
| a picture | 0.3 s | 14 MiB |
| false boundaries, eight deep | 4.7 s | 24 MiB |
| a part's endless header | 1.7 s | 184 MiB |
| stray bytes in base64 | 9.1 s | 1,030 MiB |

It has no limit on depth, and returns nothing after an error. So we still cut parts at their boundaries, in place. Three smaller things stay ours:

- Base64, which it garbles after padding in the middle.
- Trimming the ends of quoted-printable lines, since it takes a padded soft break for text.
- The choice of character set, and a few names such as cp949. Its detector runs its recognisers in goroutines, so by our reading a tie may fall either way, and relays must agree.

It brings 17 modules with it, most of them for turning HTML into text, which we never call.

## Before and after

Three runs of each, in turn, on two cores of a busy machine. The new figures include all of recipe 6, which reads 5,000 words of a part and not 500.

| | 958722a | now |
|---|--:|--:|
| the slowest hostile shape, ms | 52, 51, 47 | 55, 49, 55 |
| the most allocated, MB | 36 | 4 |
| `tallyfold replay out/sa`, seconds of CPU | 3.2, 3.2, 3.2 | 3.9, 4.3, 4.0 |

Raw bytes in quoted-printable first took 203 ms, as the library formats each one. They are now charged for.
