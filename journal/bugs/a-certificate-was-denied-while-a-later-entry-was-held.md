# A certificate was denied while a later entry was held (Y60)

**Found by** a model that attacked the lease on real processes, and had not written it.

**How it showed.** After one more copy in a listing's last epoch, the call for its certificate said for 7.5 s that it was not on the list.

**Cause.** [The lease](../the-lease.md) holds such an entry. The core gave the certificate of that one, which the API would not show.

**Fix.** `Feed.FindItem` prefers the entry that is shown.

**Tests.** `TestTheCertificateIsOfTheEntryThatIsShown`.

**Cost.** None.
