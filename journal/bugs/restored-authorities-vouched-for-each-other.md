# Authorities that were all restored from backups signed a second roster (R80, R89)

Test: `service.TestRestoredAuthoritiesDoNotVouchForEachOther`.

**How it showed.** Four real authorities were restored from backups that lacked version 2. Each knew its folder for a copy, and within 2 s they signed another version 2. Half of the peers had each, and all stayed stale.

**Cause.** A copy waits until it has heard the others, but it counted those that were copies too.

**Fix.** An authority's state says whether it is restored and has yet to wake. Such a one counts as unheard. One intact authority is not enough, since it may have been away while the rest signed.
A folder from before the authority first ran was still taken for a founder's, [and so was one with no votes](authorities-restored-with-no-votes-vouched-for-each-other.md).

**On the way** (R89, found by a tester of this fix). A change of owner looked like a restore, so founders who made services of their authorities at the same hour waited for each other for good.
The witness now also has its time of birth and its owner, and the same file with another owner is no copy. Its folder must be the same too, or a backup by hard links passes; one that was moved back file by file [still did](a-backup-by-hard-links-passed-for-the-original.md). Test: `TestAuthoritiesWhoseFoldersChangeHandsGoOn`.

**Cost.** If two of four are restored or moved together, no version is made until one's operator gives `tallyfold authority resume`.

**Found by** a tester, on real processes.
