// Package hugepage keeps a process's code and heap on huge pages, where the system has them.
//
// A node sleeps a hundred times for each moment that it works, so it always wakes
// to find its address translations gone. With huge pages there are a dozen
// to fetch again, not thousands (journal/around-the-protocol.md).
//
// It is only ever advice: whatever fails, the program runs as it would have.
package hugepage
