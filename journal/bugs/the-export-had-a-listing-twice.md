# The export had a listing twice, and no SOA (E27, X8)

**Found by** a model that tested the mail connectors, and had not written them, and (X8) a model that tried public bug reports on the programs, and had not written them.

**How it showed.** After an outage Rspamd scored a popular digest 3 + 2. rbldnsd gave NXDOMAIN with no SOA.

**Cause.** A fetched listing has only a hash, and the export dropped hashes only by the names that the node had kept. The file had only `$TTL`.

**Fix.** The export drops the hashes of all that is popular, and the digest of empty mail too. The file has `$SOA`.

**Test.** `TestAFetchedListingThatIsPopularAgainHasOneEntry`, `TestAnExportServesRbldnsdAndRspamd`.

**Cost.** None.
