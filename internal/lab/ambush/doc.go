// Package ambush has only tests: attacks written by hand against one weak spot
// each, which random liars would not hit on. journal/review.md tells of them.
//
// Each plays on a few dozen real peers that tick in step, with the test speaking for the liars.
package ambush
