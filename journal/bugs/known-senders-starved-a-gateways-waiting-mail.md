# A known sender's mail starved a gateway's waiting mail (M113)

**Found by** a tester of the fix for [D87](a-gateways-waiting-mail-was-sent-in-a-burst.md), on real processes.

**How it showed.** 3,000 letters waited through a pause of 19 s, with epochs of 30 s. A known sender then sent 160 a second, and 67 of 120 sampled letters that had waited were never reported.

**Cause.** The gateway charged that sender's mail to its pace, though the node reports none of it.

**Fix.** Mail that the node calls `known` is not charged.

**Cost.** None known. A node with no epoch gives no verdict, so until it has one such mail is still charged.

**Test.** `TestAKnownSendersMailHoldsUpNoneThatWaited`, in `internal/mail/scan`.
