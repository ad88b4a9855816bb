# A sender's own flag kept spam from being reported (F91)

**Found by** a model that attacked the fixes of the mail connectors, and had not written them.

**How it showed.** Spam with `X-Mozilla-Status: 0009` was `deleted` to `report`, in any mbox.

**Cause.** [F81's fix](rescued-mail-in-an-mbox-was-reported.md) believed such a field wherever it stood.

**Fix.** Thunderbird's counts only above every `Received`. `X-Status` counts only if the file's first message shows that a mail program keeps flags there. A sender whose message is first in a bare spool can imitate that, but then mail programs take it for deleted too.

**Test.** `report.txtar`, in `internal/cli`.

**Cost.** None.
