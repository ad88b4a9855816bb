# A site's own mail was counted as bulk there (X307, Z313)

**Found by** a model that had not written the code.

**How it showed.** A program's letter to twelve people elsewhere left with a score of 3. So did a user's to thirteen colleagues, by port 25.

**Cause.** Every address of the envelope counted.

**Fix.** The milter asks Postfix for the transports of the sender and of each recipient. A delivery is not counted if two of three signs hold: a client within the site, a sender in its domains, a recipient elsewhere. Each alone misleads, behind a proxy, with a forged sender, or at a gateway. The message is still scanned, since a wrong guess would then let all spam by.

**Cost.** Two more macros from Postfix. A gateway that is behind a proxy, and that passes its mail on by `smtp`, counts no recipients.

**Test.** `scan.TestOnlyTheSitesReadersOfMailFromOutsideAreCounted`, `e2e/mail.TestOnlyTheSitesOwnReadersOfStrangersMailAreCounted`.
