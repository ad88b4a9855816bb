# Kept stamps of a retired source backed a node up (W400)

**Fixed.** **Found by** a model that had not written the code, with a real milter.

**How it showed.** A node was down for 13 s while a version retired a gateway's key, and its milter kept 600 messages. 2,396 reports then stayed `pending`, and the idle node refused every batch for all ten epochs watched.

**Cause.** A stamp of the last epoch was judged by that epoch's version, and logged under the present one, whose committees save no such report.

**Fix.** The version in force must accept it too. The stamp is refused, and the message's claim counts.

**Test.** `TestALateStampOfARetiredSourceIsRefused`.
