# A wrong token lost the milter's mail (F88)

**Found by** a model that tested the mail connectors, and had not written them.

**How it showed.** By reading, and then in a unit test. While the node answered 401, as after a change of its token, the milter kept no mail, and gave up what it had kept.

**Cause.** It took that for a refusal of the message.

**Fix.** Mail waits through a 401 or a 403.

**Test.** `TestMailOutlastsAWrongToken`.

**Cost.** None.
