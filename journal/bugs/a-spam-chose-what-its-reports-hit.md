# A spam chose which letter its reports hit (F4)

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** A spam enclosed a newsletter as SpamAssassin encloses an original. Reports of the spam got the newsletter refused.

**Cause.** A MIME parameter that any sender can write had the outer message discarded.

**Fix.** A wrapping stays on if the relay's header names its key, or a filter sends it straight from its sender. If the header fits both messages or neither, `report` and `clear` fail.

**Test.** `TestAWrappingThatCameFromOutsideStaysOn`.

A forged wrapping still came off if it had arrived while the milter or its node was down. One that has passed by SMTP now needs the milter's header to name the enclosed message (`TestAWrappingThatWasSentComesOffOnlyByTheMiltersWord`).

**Cost.** Where SpamAssassin wraps mail that then goes on by SMTP with no such header, the enclosed message must be reported by itself.
