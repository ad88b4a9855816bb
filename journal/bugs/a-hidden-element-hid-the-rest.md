# A hidden element with no end tag hid the whole text (M28)

**Found by** a tester, with real Postfix.

**How it showed.** After `<p style="display:none">x<p>`, listed spam was `uncounted; reason=empty`, though a browser shows it.

**Cause.** A hidden element ended only at its own end tag, which HTML often lets one leave out.

**Fix.** It also ends with an element around it, and at a start tag that ends it in a browser: the next paragraph, item, cell or row.

**Cost.** Such pages have other keys. The rules are a browser's main ones, not all: a whole parser's cost grows with the nesting.

**Test.** `TestAHiddenElementEndsWhereABrowserEndsIt` in `internal/mail/fingerprint`.
