// Package growth tests the life of a network of real processes, run only by the
// commands that its operators would type, while mail is delivered and the answers are checked.
// It takes some minutes, so it is behind the build tag growth:
//
//	make test-growth PEERS=200 EPOCH=10s
package growth
