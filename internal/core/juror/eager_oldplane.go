//go:build !streams

package juror

// eager has first proofs spread in a jury with no wait, which takes 0.15 s off the median time to score. It is off with the old
// counting plane, where three simulations then fail, and goes with that plane: see journal/the-switch.md.
const eager = false
