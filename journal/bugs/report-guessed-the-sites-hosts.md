# `report` guessed which hosts were the site's (F92, F95)

**Found by** a model that attacked the fixes of the mail connectors, and had not written them.

**How it showed.** A stranger's spam with no header was not reported if it came from a private address, or from the relay's own hoster (F92). A user's letter was, if it had crossed a tunnel in 100.64.0.0/10 (F95).

**Cause.** [F83's fix](stored-mail-was-taken-for-the-wrong-senders.md) guessed from the address and its name, and ignored `--allow-from`.

**Fix.** A host in `--allow-from` is the site's. The milter notes those networks in its state folder, for `report --dir`. Behind a host that is only guessed, the user's hop must be by a server of the site's own domain. That last rule alone was tried first, and brought F83 back.

**Test.** `TestAUsersMailFromANamedHostIsNotReported`, and two cases of `TestMailThatCameAsKnownOrAllowedIsNotReported`.

**Cost.** Where the milter has its own `--state`, only `report --scan` knows the networks.
