package api

// This file shows an operator what others ask to clear.

import (
	"sync"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/answer"
)

const (
	// maxShownRequests are in the status.
	maxShownRequests = 10
	// recountEvery is for requests that expire. To count takes long if liars ask all that they can, and a status is asked for often.
	recountEvery = 10 * time.Second
)

// openRequests are as of a number of changes to the pleas.
type openRequests struct {
	mu      sync.Mutex
	changes uint64
	at      time.Time
	found   *client.ClearRequests
}

// clearRequests returns nil if no request waits for this node.
func (s *server) clearRequests() *client.ClearRequests {
	book, open := s.local.Clearings, &s.requests
	if book == nil {
		return nil
	}
	open.mu.Lock()
	defer open.mu.Unlock()
	if changes := book.Changes(); changes != open.changes || time.Since(open.at) > recountEvery {
		open.changes, open.at, open.found = changes, time.Now(), s.countRequests()
	}
	return open.found
}

func (s *server) countRequests() *client.ClearRequests {
	book := s.local.Clearings
	asked := book.Asked(maxAsked)
	if len(asked) == 0 {
		return nil
	}
	found := client.ClearRequests{ClearingBar: answer.ClearingBar(book.Voices())}
	_, own := s.ownRequests()
	for _, key := range asked {
		if own[key] || book.Cleared([]byte(key)) {
			continue
		}
		if found.Open++; found.Open <= maxShownRequests {
			found.First = append(found.First, answer.Clearing(book.Account(key)))
		}
	}
	if found.Open == 0 {
		return nil
	}
	return &found
}
