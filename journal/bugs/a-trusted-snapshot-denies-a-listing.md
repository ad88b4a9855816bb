# A trusted snapshot denies a listing (K309)

**Open.** **Found by** a model that read the manual, and had not written the code.

**How it shows.** Seven members with `trust_disk` show an item. Six are booted from snapshots that lack it, and the other stays away. They answer `not_popular`.

**Cause.** The option says that a reboot is no rollback, and [nothing on the disk can tell the two apart](../an-ordinary-outage.md#why-that-takes-a-trusted-disk). It is off by default, but the manual offers it as the cure for a power cut (N85).

**Test.** `TestSnapshotsDenyNoListingThoughDisksAreTrusted` is expected to fail. Without the option, `TestSnapshotsDenyNoListingByDefault` passes.
