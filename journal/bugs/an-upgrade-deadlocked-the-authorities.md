# An upgrade deadlocked the authorities, and made juries narrow unasked (O5, O6, U10)

**Found by** a model that tested the operator's tools, and had not written them.

**How it showed.** Among 450 members, a version fell due while two of four authorities were upgraded. No version was ever made again. With one authority, the first reseed had a form that the release before could not read.

**Cause.** The authorities agreed on ballots, and each made the draft by its own defaults. The new default had a narrow jury.

**Fix.** They agree on the draft too. One votes only for the draft that it would make, and signs the one that was decided. A jury has a narrow part only if the version before had one, or by a vote. `init` gives none. The lab's networks keep theirs, so that its fault tests and figures stay as they were; 1,000 nodes on one machine were not measured without it.

**Tests.** `TestAnAuthorityVotesOnlyForItsOwnDraftAndSignsTheOneDecided`, `TestAJuryBecomesNarrowOrWideOnlyByAVote` (internal/authority/change).

**Cost.** A proposal is up to 2 MiB longer. In a new network of 420 to 1,800 members, about twice as many jurors work.
