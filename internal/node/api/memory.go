package api

import (
	"context"
	"net/http"
	"time"

	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/node/remember"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// memory proves the past listing that a lookup would give.
func (s *server) memory(r *http.Request) (any, error) {
	item, err := s.pathListing(r)
	if err != nil {
		return nil, err
	}
	s.awaitFetch(r.Context(), item)
	own, now := s.node.Standing()
	standing := answer.Standing(own, now)
	var head rules.Update
	if own.Head != nil {
		head = own.Head.Update()
	}
	for _, name := range []evidence.Item{item, remember.AsReported(item)} {
		asked := time.Now()
		age, remembered, whole := s.local.Past.Search(name, asked)
		if !remembered {
			standing.Stale = standing.Stale || !whole
			continue
		}
		epoch := s.genesis.EpochAt(asked.Add(time.Second - 1 - age)) // A note's time is rounded down to a second.
		began := s.genesis.StartOf(epoch)
		if proof, found := s.local.Past.Prove(name, epoch, began, head); found {
			entry := rules.Entry{Item: item, Count: proof.Note.Count, CountedIn: epoch}
			return answer.MemoryCertificate(answer.HeadCertificate(standing, s.genesis.ID(), proof.Head), entry, name != item, proof.Summaries), nil
		}
		return nil, denial{standing, refuse(http.StatusGone, "%v was listed in epoch %d, at %s, but no head that this node has leads to that; ask a node that ran at the time",
			item, epoch, began.UTC().Format(time.RFC3339))}
	}
	return nil, denial{standing, refuse(http.StatusNotFound, "this node remembers no listing of %v", item)}
}

// awaitFetch gives a node that is fetching past listings a moment to finish. A note can come before the summaries that prove it.
func (s *server) awaitFetch(ctx context.Context, item evidence.Item) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	for ctx.Err() == nil && s.local.Past.Lacks(item, time.Now()) {
		time.Sleep(20 * time.Millisecond)
	}
}
