# One measure of strain

**The problem.** [The pace](pace.md) was a table of cases over six signs, each of which was true or false. It took 6 to 15 s to fall, and every new fault added a case.

**The choice.** Each wait is divided by its limit, and the greatest is the peer's strain. One law steers the word by that and by its change. [core.md](../docs/core.md#when-there-is-too-much-to-do) has the rules.
It mended [L111](bugs/a-proposer-starves-on-a-full-machine.md), where one more case did not.
