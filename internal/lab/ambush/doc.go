// Package ambush has only tests: attacks written by hand against one weak spot
// each, which random liars would not hit on. journal/liars-second.md lists them.
//
// Most play in a world: a few dozen real peers that tick in step, with the test speaking for the liars.
// Package scene says what happens to their messages, and docs/lab.md how to write a scene.
// In the same world, liars_test.go checks that the attacks of package liar reach honest peers.
package ambush
