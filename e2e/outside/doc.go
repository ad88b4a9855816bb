// Package outside has the fault tests of findings F1 to F6, which journal/outside.md describes,
// and those of outages, an exodus, and mail that comes during a cut.
//
// They run real processes, and judge only what a client can see: the HTTP API and the
// commands. All that depends on the protocol is in protocol_test.go.
package outside
