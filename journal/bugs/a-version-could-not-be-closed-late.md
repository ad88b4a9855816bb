# A version could not be closed for as long as that was needed (B11, B13)

**Found by** a model that tested backups, restores and upgrades, and had not written the code.

**How it showed.** After an upgrade from 958722a, seven epochs after a roster change, all unlisted mail was `stale` until that version's sixteenth epoch. With a join every eight epochs it never ended (B11). An outage that ended twelve epochs after a change cost three more (B13).

**Cause.** Firm heads need a closing head of the version before for fifteen epochs. Two other numbers were shorter: peers dropped that version's roles after four epochs, and refused its heads after twelve.

**Fix.** One function, `rules.NeedsClosing`, gives all three. A peer keeps each version that may still have to be closed (`Peer.firstUnclosed`), and closing heads are valid for as long (`rules.MaySign`). Juries still stop after twelve epochs.

**A wrong guess.** The first form still failed in the fifteenth epoch, since a witness asked whether the *next* epoch needed a closing head.

**Tests.** `TestVersionsAreClosedLongAfterTheyEnded` and `TestAnOutageOverARosterChangeCostsSeconds`. On real processes, denials returned 1 s after the upgrade.

**Cost.** A change of protocol: former members' keys can make an anchor for three epochs more. A closing head lists nothing. A peer with no firm head keeps the old version's links until it has one.
