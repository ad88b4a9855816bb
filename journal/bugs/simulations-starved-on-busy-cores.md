# On busy cores `make test` starved its simulations (T5)

**Showed.** Beside one busy loop on each of two cores, the simulator's tests would have had 46 s of CPU before their timeout of 30 minutes. They need over 800 s.

**Cause.** They ran at `nice 19`, to leave the cores to the tests that live by the wall clock. That yields to all other work too.

**Fix.** Under eight cores nothing is niced, and the simulations run after the timed tests. The same measurement gave 1,176 s.
A larger machine still runs them meanwhile at `nice 19`, so other work that filled all of its cores would starve them.

**Test.** `TestOnTwoCoresNoTestYieldsToOtherWork`, in `e2e`.

**Cost.** On a small machine the simulations no longer use the time in which the timed tests wait.

**Attacked.** With a `go` that fails for one kind of package, `make test` fails, on 2 cores and on 16. It held.

**Found by** a review of `2365766`.
