# A receipt or certificate could not be verified once its roster was gone (N19)

**How it showed.** After eight more versions, which can take under three hours, `tallyfold verify` said "it needs roster 1, which this
folder no longer keeps". No folder in the network had it any more.

**Cause.** The short chain deletes old versions, and a jury or committee can be drawn only from the whole roster.

**Fix.** A folder keeps each version's difference, and now and then a whole one. `verify` rebuilds the version that a file names, and checks
it against the seals of the authorities of its time. It needs the next version too, or an old jury could sign for any later epoch.

Putting the roster in each exported file was the other way, but that is 63 MB at 400,000 peers, and the API's answers are evidence too.

**Limit.** A folder has only the versions from its own time, so older evidence needs an older folder, such as an authority's. The error says so.

**Test.** `TestEvidenceOutlastsItsRosterVersion` (internal/cli).

**Cost.** `rosters/` grows for good, at the authorities' pace alone: by arithmetic, 30 MB a year at 1,000 peers, and 700 MB at 400,000.
Verifying may rebuild up to 1,031 versions.

**Attacked.** The rebuilding was read for gaps and forged files, and taken out, which its test showed. It held.

**Found by** a review of `2365766`.
