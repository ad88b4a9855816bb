// Package growth tests the life of a network of real processes, run only by the
// commands that its operators would type, while mail is delivered and the answers are checked.
// Only the test of growth itself goes by PEERS. They take some minutes, so they are behind the build tag growth:
//
//	make test-growth PEERS=200 EPOCH=10s
package growth
