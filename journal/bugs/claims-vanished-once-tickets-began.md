# Saved claims vanished seven versions after tickets began (W308)

**Fixed.** **Found by** a model that had not written the code, among seven real nodes.

**How it showed.** A network began to draw tickets, as it does when it grows past 1,024 members. Seven versions later, tallies of earlier mail were empty and not stale, and a fourth copy listed nothing.

**Cause.** A claim with no draw was refused if the roster of its date drew tickets. The oldest known roster stood for all earlier dates.

**Fix.** A version demands draws only for its own epochs. That is safe, since a claim with no draw takes the highest ticket, and raises no estimate.

**Test.** `rules.TestAClaimFromBeforeTheDrawsOutlastsItsVersion`.
