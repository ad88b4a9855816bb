# Votes were not signed in constant time (U13)

**Found by** the model that [chose the library](../bls.md), by reading.

**How it showed.** The multiplication took 3 µs with the secret 3, and 56 µs with a true one. No key was recovered.

**Cause.** gnark-crypto's work depends on the scalar's bits.

**Fix.** CIRCL multiplies, with a fixed window and no secret index. The signatures are the same. Blinding was not built: it hides the time, but not the steps from a program that shares a cache. The key is still derived, and its public half made, in variable time, once in a process and from no outside input.

**Test.** `TestAVoteTakesAsLongWithATinySecretAsWithATrueOne`.

**Cost.** 249 µs for either secret, so 0.19 ms more a vote, which the simulator's price leaves out. One more dependency, under the BSD licence. Its makers have deprecated that package, since no pairing is post-quantum.
