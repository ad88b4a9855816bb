# Authorities that were behind bore out a false roster (R25)

**How it showed.** A network began with one authority, who now lies. Of the three added since, two had only version 1, as from a copy of the founder's files.
The liar's own version 2 goes on from that, so three of four bore it out, and `join` took it. One that was behind was enough while the other two were down.

**Cause.** An authority bears out any chain that goes on from its own by the word of its latest authorities. Before it has the version that adds it, it is none of those.

**Fix.** An authority whose own rosters have never named its key counts as silent.

**What remains.** Those who were a quorum in some version that an honest authority stops at can still forge from there. That takes over a third of that version's authorities.

**Test.** `TestOneLiarOfFourCannotGiveANewcomerAFalseRoster` (internal/authority/service), its last two cases.

**Cost.** `join` cannot count a new authority until that has caught up.

**Found by** a developer who was mending or attacking the code beside it.
