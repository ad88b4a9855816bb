# A stranger filled an authority's memory with TLS certificates (R2)

Tests: `service.TestAStrangersCertificateCostsLittleMemory`, `TestAMembersUploadsCostLittleMemory`, `TestALargeVersionReachesAService`, `TestAProbeDoesNotTellAClosedPortByItsSpeed`.

**How it showed.** A certificate of 250 kB of empty URIs was parsed into 19 MB, and kept while the connection was open: 40 GB for the 2,048 that are allowed.
Going through the other routes found a second way: one member could begin a version of 2 MiB on every connection, for 5.4 GB.

**Cause.** Nothing limited what TLS read, or how many uploads were held at once.

**Fix.** `remote.Socket` reads only what it has been allowed: 4 KiB for a handshake, at both ends and on the port that answers probes, and 24 KiB for each request.
A certificate is at most 512 bytes. Only 32 members at once may send a version of over 16 KiB, and one each.

The same pass changed three smaller things. A record is sent from its file, not from memory. An authority's new address is taken from it once in a poll, since each is written to disk.
A failed probe is answered after a fixed time, so that it does not tell a closed port from a filtered one.

**Cost.** 32 lying members can keep a large offline version from being pushed to a service; `roster fetch` into its folder still works. An applicant with a closed port hears so after 7.5 s, not at once.

**Attacked.** Read for a way round, and none was found. Its tests fail when the fix is taken out.

**Found by** a review of `2365766`.
