// Package ambush has only tests: attacks written by hand against one weak spot
// each, which random liars would not hit on. journal/liars-second.md lists them.
//
// Most play on a few dozen real peers that tick in step, with the test speaking for the liars.
// On the same network, liars_test.go checks that the attacks of package liar reach honest peers.
package ambush
