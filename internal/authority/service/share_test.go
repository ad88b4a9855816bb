package service

import (
	"crypto/sha256"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// turnover is a hall of four, all of which vote as the first does.
type turnover struct {
	*hall
	s       *service
	invited int
}

func newTurnover(t *testing.T) *turnover {
	h := newHall(t, 4, 4, time.Minute)
	return &turnover{hall: h, s: h.reopen()}
}

func (n *turnover) make(ballot change.Ballot) {
	ballot.Reseed = true
	for _, record := range n.enact(ballot) {
		check(n.t, n.s.takeRecord(sha256.Sum256(record), record))
	}
	check(n.t, n.s.AddRoster(n.latest(0)))
	check(n.t, n.s.catchUp())
}

// grant makes a version of whichever requests the authority will vote for, and returns their cards.
func (n *turnover) grant(requests []change.Change) (granted []card.Card) {
	for _, c := range requests {
		if n.s.registry.Screen(c, time.Now()) == nil {
			n.s.registry.Hold(c, time.Now())
		}
	}
	waiting := n.s.registry.Waiting(time.Now())
	n.make(change.Ballot{Changes: waiting})
	for _, c := range waiting {
		if _, enrolled := n.s.base.Find(c.Key); enrolled {
			granted = append(granted, *c.Card)
		}
	}
	return granted
}

func (n *turnover) applications(giver, count int) (requests []change.Change) {
	for range count {
		n.invited++
		requests = append(requests, n.invitation(giver, n.invited).Apply(n.net, authoritytest.Card("applicant", n.invited)))
	}
	return requests
}

func returns(cards []card.Card) (requests []change.Change) {
	for _, c := range cards {
		requests = append(requests, change.Change{Kind: change.Return, Key: c.Key, Card: &c})
	}
	return requests
}

func (n *turnover) drop(cards []card.Card) {
	var absent []roster.ID
	for _, c := range cards {
		id, _ := n.s.base.Find(c.Key)
		absent = append(absent, id)
	}
	n.make(change.Ballot{Absent: absent})
}

// grow has each authority in turn invite three peers, which is all that its share allows at first.
func (n *turnover) grow() (joined []card.Card) {
	for giver := range 4 {
		joined = append(joined, n.grant(n.applications(giver, 3))...)
	}
	return joined
}

func TestANetworkGrowsAgainAfterPeersHaveGone(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*turnover, []card.Card){
		"dropped": (*turnover).drop,
		"left": func(n *turnover, cards []card.Card) {
			var b change.Ballot
			for _, c := range cards {
				b.Changes = append(b.Changes, change.Change{Kind: change.Leave, Key: c.Key})
			}
			n.make(b)
		},
		"were removed offline": func(n *turnover, cards []card.Card) {
			n.offline(func(d *roster.Draft) {
				for _, c := range cards {
					id, _ := n.s.base.Find(c.Key)
					check(t, d.Leave(id))
				}
			})
		},
	} {
		n := newTurnover(t)
		first := n.grow()
		lose(n, first)
		n.s = n.reopen()
		if again := n.grow(); len(first) < 10 || len(again) < len(first) {
			t.Errorf("%d peers joined, and %s; then only %d could join", len(first), name, len(again))
		}
	}
}

// The liar's peers go absent, so that it can invite more. Then all come back, with yet more applicants.
func TestALiarCannotHideItsShareAmongTheDropped(t *testing.T) {
	t.Parallel()
	n := newTurnover(t)
	var hidden []card.Card
	for range 4 {
		joined := n.grant(n.applications(3, 5))
		n.drop(joined)
		hidden = append(hidden, joined...)
	}
	for range 3 {
		n.grant(append(returns(hidden), n.applications(3, 5)...))
	}
	if all := n.latest(0).Len(); all-len(n.peers) != 2 {
		t.Errorf("the liar has %d of %d peers, and its share is 2", all-len(n.peers), all)
	}
}

// An authority has its whole share, and then the roster shrinks.
func TestADroppedPeerReturnsToASmallerRoster(t *testing.T) {
	t.Parallel()
	n := newTurnover(t)
	others, own := n.grant(n.applications(0, 2)), n.grant(n.applications(1, 3))
	n.drop(append(others, own...))
	if back := n.grant(returns(own)); len(back) != 3 {
		t.Errorf("%d of 3 peers could return, though nobody had taken their places", len(back))
	}
}
