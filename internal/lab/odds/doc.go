// Package odds has the test that holds the sample's published odds against the brief.
//
// The checker judges a sampled run by its tickets, so no run shows how often the tickets
// themselves mislead. This test draws them for many items, and counts with the protocol's own rule.
package odds
