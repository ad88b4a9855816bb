# Connections that asked nothing shut the API (C400)

**Found by** a model that tested the clients, and had not written the code.

**How it showed.** A client opened 5,120 connections and sent nothing, as a pool may. No lookup was answered, and all mail was `unavailable`.

**Cause.** A new connection counted as busy, and only idle ones gave way.

**Fix.** One that has asked nothing for a second gives way too, at the API and the scan port.

**Not chosen.** To keep new connections in the lobby. After a pause, thousands come at once with mail in them, and the lobby would close the oldest.

**Test.** `TestConnectionsThatAskNothingGiveWay` (`internal/node/access`).
