package service

import (
	"fmt"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/council"
)

// Of seven, four vote to expel peer 5. One of those lies, and does so twice, beside a peer's request.
func TestTheStatusHasEveryAuthoritysVotes(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, 7)
	s := []*service{m.open(0), m.open(1), m.open(2), m.open(3)}
	m.expel(4, 0)
	m.expel(5, 1, 2, 3)
	m.poll(s...)
	m.poll(s...)
	expel := change.Change{Kind: change.Expel, Key: m.peers[5].Public()}
	ballot := s[0].base.Sign(m.keys[6], change.Ballot{Changes: []change.Change{expel, expel, {Kind: change.Leave, Key: expel.Key}}})
	s[0].session.hear(m.keys[6].Public(), council.State{Ballot: &ballot})
	var got string
	for _, motion := range s[0].status(m.now).Pending {
		got += fmt.Sprintln(motion.Change == expel, len(motion.For), motion.Own)
	}
	if got != "true 4 false\nfalse 1 true\n" {
		t.Errorf("it shows:\n%s", got)
	}
}

func TestAnAuthorityThatIsDownOrWaitsIsNoVoter(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		h := newHall(t, 4, 4, 2*time.Second)
		voters := func(want int) {
			h.await(fmt.Sprint(want, " voters"), func() bool { return h.status(0).Voters == want })
		}
		_, _, stop2, stop3 := h.start(0), h.start(1), h.start(2), h.start(3)
		voters(4)
		stop3()
		voters(3)
		stop2()
		dropMemo(h.folder(2))
		h.start(2)
		time.Sleep(2 * h.genesis.Epoch)
		voters(2)
		h.start(3)
		voters(4)
	})
}
