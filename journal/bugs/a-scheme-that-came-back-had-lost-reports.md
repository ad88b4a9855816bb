# A scheme that was voted out and in again had lost saved reports (W401)

**Fixed.** **Found by** a model that had not written the code, on real processes.

Three of seven saved a claim. Claims were voted out, and in again 18 epochs later, while one holder was down. The tally then had two holders and was not stale, and a fourth copy listed nothing.

**Cause.** A row that the version in force does not accept is bound for no committee. The release took it for handed over, and deleted it at every keeper. The next version's statements vouched for the window all the same.

**Fix.** Such rows are never released. And a version that accepts a scheme or a rate again does not take the word of those in between that they have inherited, since they were dealt none of those rows.

**Cost.** The rows of a retired scheme or source stay until their shelves go. In a network of several committees, the earlier version has usually released its word by then. So after such a return all tallies are stale until the reports from before the gap have left the window, though they have every holder.

**What remains.** A member that is wiped during the gap is not refilled with those rows before they count again. If all their keepers are, only the holders have them, and tallies are stale.

**Tests.** `TestASchemeThatComesBackHasLostNoReport` and `TestNobodyVouchesForClaimsOnTheWordOfAVersionThatTookNone`.
