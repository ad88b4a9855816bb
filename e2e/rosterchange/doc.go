// Package rosterchange tests that a network of real processes goes on counting
// while its operators, with the real commands, change its members and its seed.
//
// Up to 65 peers, everyone is linked to everyone. To see links change too, run
//
//	go test ./e2e/rosterchange -peers 130
package rosterchange
