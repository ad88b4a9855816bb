package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// archives has the summaries that each peer has been handed since it was last launched with keepSummaries.
type archives map[roster.ID]map[rules.Ref]rules.Summary

func (w *world) keepSummaries() archives {
	kept := archives{}
	w.summed = func(id roster.ID, summaries []rules.Summary) {
		if kept[id] == nil {
			kept[id] = map[rules.Ref]rules.Summary{}
		}
		for _, s := range summaries {
			kept[id][s.Ref()] = s
		}
	}
	return kept
}

func TestAHeadGetsNoVoteIfItsPastIsFalse(t *testing.T) {
	s := besiege(t)
	s.run(10 * time.Second)
	for lie, head := range map[string]func() rules.Proposal{
		"have no parent": func() rules.Proposal {
			head := s.head()
			head.Past, _ = rules.Sum(nil, nil, head.Time)
			return head
		},
		"have an old parent": func() rules.Proposal { return s.child(s.parent(15 * time.Second)) },
		"plant a note": func() rules.Proposal {
			head := s.child(s.parent(5*time.Second), s.hoarded(0, s.entry()))
			head.Names = head.Names[1:]
			return head
		},
		"drop the past": func() rules.Proposal { return s.head(s.parent(5 * time.Second)) },
	} {
		if votes := s.askFor(4*time.Second, head); votes > 0 {
			t.Errorf("heads that %s got %d votes", lie, votes)
		}
	}
	u := s.hoarded(0, s.entry())
	s.say(s.crew[0], u.Message(), s.honest...)
	hiding := func() rules.Proposal {
		head := s.child(s.parent(5 * time.Second))
		head.Names = append(head.Names, u.Name())
		return head
	}
	if votes := s.askFor(4*time.Second, hiding); votes > 0 {
		t.Errorf("heads that hide a note got %d votes", votes)
	}
	if s.ask(4*time.Second, u) == 0 {
		t.Error("true heads got none")
	}
}

// Meanwhile the roster changes, peers restart and are wiped, and for five epochs nothing is listed.
func TestTheLatestHeadLeadsToEveryListing(t *testing.T) {
	t.Parallel()
	w := emptyTown(t, 7, 10*time.Second)
	kept, ids := w.keepSummaries(), w.Roster.IDs()
	w.restart(ids...)
	w.awaitTheStart()
	w.change(w.Next(4))
	var items []evidence.Item
	for turn := range 16 {
		items = append(items, w.claimAt(0))
		w.deliver(items[turn], ids...)
		w.run(2 * time.Second)
		switch victim := ids[1+turn%6]; turn % 4 {
		case 1:
			w.wipe(victim)
		case 3:
			w.restart(victim)
		}
		w.run(2 * time.Second)
	}
	w.run(5 * w.Genesis.Epoch)
	noted, firsts, seen := map[uint64]bool{}, 0, map[rules.Ref]bool{}
	for wanted := slices.Clone(w.peers[1].Standing().Head.Update().Past); len(wanted) > 0; wanted = wanted[1:] {
		s, held := kept[0][wanted[0]]
		if !held {
			t.Fatal("a peer that ran throughout lacks a summary")
		}
		if seen[wanted[0]] {
			continue
		}
		if seen[wanted[0]], wanted = true, append(wanted, s.Earlier...); s.First {
			firsts++
		}
		for _, n := range s.Notes {
			noted[n.Hash] = true
		}
	}
	lacking := slices.DeleteFunc(items, func(item evidence.Item) bool { return noted[rules.NoteHash(item)] })
	if len(lacking) > 0 || firsts != 1 {
		t.Errorf("%d listings have no note, and the past has %d beginnings", len(lacking), firsts)
	}
}

// Peers sum up no head that comes late. If only liars had its summaries, every node that was away would wait for them for a week.
func TestWhoeverVotesHasTheSummariesOfAHoardedParent(t *testing.T) {
	s := besiege(t)
	kept := s.keepSummaries()
	s.restart(s.honest[0])
	s.run(10 * time.Second)
	s.Drop(scene.Heads, scene.From(s.honest...))
	s.run(5 * time.Second)
	var parent rules.Update
	votes := s.askFor(time.Second/2, func() rules.Proposal {
		parent = s.parent(params.Fresh)
		return s.child(parent)
	})
	if _, has := kept[s.honest[0]][parent.Past[0]]; votes < len(s.honest) || !has {
		t.Errorf("its child got %d votes; a voter has its summary: %v", votes, has)
	}
}
