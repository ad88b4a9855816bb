# A report is judged by the rules of its own time

## The problem

A peer keeps eight rosters, and reports for a week or more. Rosters change daily. The oldest known one stood for every earlier epoch, which [listed expired mail](bugs/a-vote-listed-expired-rare-mail.md) and [voided saved claims](bugs/claims-vanished-once-tickets-began.md). Changes of id and key lost more: [a dropped member's mail](bugs/mail-of-a-dropped-member-listed-nothing.md), and [the claims of a lost disk](bugs/a-new-key-misses-the-claims-of-a-lost-disk.md).

## What we chose

**A version never guesses the past.** Its roster names what was stricter before, and a claim proves only if its entry's bar allows for its key.

1. A roster's outgrown windows also name higher thresholds and numbers of sources, and apply to every earlier epoch. A version demands draws only for its own epochs.
2. Whether a holder is too new is asked about the entry's epoch, and not the proof's. That also closed [a hole](bugs/liars-who-returned-reached-the-bar.md).
3. A lost or imported disk also signs anew the claims that its old key signed. Other committees give those back in the hand-over.

That deleted `rosterOf`, and five functions that nothing used. A model that had not written the code built it as a trial on 255bbc7b, where eight scripts that had shown their bugs passed.

| cost | |
|---|---|
| after a lower threshold | earlier mail is listed only with its next copy |
| two versions after a shorter window | late mail is judged by that |
| a roster | grows by at most 4.3 KB, and 255bbc7b refuses the new form |
| a stolen key | after a lost disk and a `rekey`, a thief's claims last for the window as that one seat's. A victim should leave, and join with a new key |

## What lost: claims belong to the seat

[This patch](trials/claims-belong-to-the-seat.patch), on ec5ef864, lets a claim prove under any key that its seat has had. It is far shorter than the third rule, and needs nothing from the holder, so it should hold in any number of committees and through any wipe. We did not get as far as showing that.

But a replaced key could then add its seat's claim to any message for two windows, whether or not a disk was lost. Liars who take over members in turn would keep every seat that had only changed its key. `TestWhatIsTrueAndWhatProves` and `TestTheOldClaimsOfAKeyThatIsBackListAgain` forbid that, and failed. We kept the tests.

## A leaver's claims (K300)

They cannot count towards the bar. Among seven, two liars save claims, get true receipts, and leave. Two others take their seats, and claim fourteen epochs later. Never do more than two lie, yet the bytes are those of four honest holders, which is the bar.

They could count towards `reported`. But a status follows from an entry's count alone, and up to about nine members the bar is the threshold. So an entry needs a mark that says "below the bar, whatever its count", in updates, summaries and certificates. That is not built.
