# Followers left no room for their own fetches (C5)

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** The eighth follower behind one address never got past listings, and called new mail `stale`.

**Cause.** Links and fetches took the same eight places.

**Fix.** Guests that only fetch have places of their own. A visit also ends after 45 to 60 minutes, at random, since a follower was stale for a moment when all its links ended on the hour.

**Tests.** `TestGuestsHaveOnlySoManyPlaces`, `TestAFollowersLinksDoNotEndTogether` (internal/node/link).

**Cost.** Up to 64 more sockets at a member. The budget of bytes is the same.
