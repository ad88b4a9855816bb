# Changing authorities, sources and the protocol

Genesis fixed the authorities, the sources of stamps and the schemes, and the network's id is its hash. So a network could not outlive its
founders' keys, or revoke a stolen source. Links named one protocol version, so any change would have needed all nodes to restart at once.

| option | |
|---|---|
| found a new network, and move | every peer and follower must act, and all certificates lose their meaning |
| a second signed chain, for policy | two chains to spread, and to keep in order with each other |
| an optional policy in each roster version, signed by the authorities of the one before | **chosen**: it spreads, and takes effect, as rosters already do. TUF changes its root keys so too |

TUF also has the new keys sign. We do not: it would take a third round, and a quorum that names dead keys could as well stop signing.
The price of any such chain is that former authorities can sign another history for a newcomer. The guide says so; we have no cure but destroying old keys.

## Three traps

- **A stamp names its source by place**, so a retired source leaves a key of zeros. But ZIP-215, by which we check signatures, accepts keys of small order,
  and that is one: anybody could sign for it. The rules refuse a retired place before they look at a signature.
- **Holders send their reports again under a new version.** One stamped by a source that the version retires would be a forgery there, and get an honest holder banned. They are now left out.
- **A node that slept through the switch to a new protocol** never gets the roster that says so, since nobody will link to it. Its neighbours still dial it, so it reads their versions from the hellos that it refuses.

## What the upgrade test shows

`TestARollingUpgrade` builds the program twice, replaces seven running nodes one by one, lists an item after each, and then switches the new version on with one node left behind.
There is only one real protocol, so the second build differs in that number alone. It tests agreeing, warning and switching, and not the translation that a real change will need.
