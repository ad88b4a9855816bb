// Package gossip spreads notices so that each peer gets about one copy.
//
// A notice is pushed down a tree: along its author's lane to every committee,
// and from there to the members. Liars cut branches off that tree, so everyone
// also offers what it has to its neighbours, and fetches what it lacks. Only
// notices that check out are passed on.
package gossip

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/pull"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// Digest names a notice. Signatures are left out: others would do as well.
func Digest(n *wire.Notice) (d [32]byte) {
	header := binary.BigEndian.AppendUint64([]byte("tallyfold/v1/notice\x00"), n.Epoch)
	for _, field := range []uint32{uint32(n.Topic), n.Slot, n.Author} {
		header = binary.BigEndian.AppendUint32(header, field)
	}
	h := sha256.New()
	h.Write(header)
	h.Write(n.Body)
	h.Sum(d[:0])
	return d
}

// Verdict is what becomes of a notice.
type Verdict int

// The verdicts.
const (
	Accepted Verdict = iota
	// Ignored is a notice that an honest neighbour may have sent, but that goes no further.
	Ignored
	// Forged is a notice that no honest neighbour would have sent.
	Forged
)

// Store judges and keeps one topic's notices.
type Store interface {
	Take(digest [32]byte, n *wire.Notice) Verdict
	// Load returns an accepted notice, or nil if it is gone.
	Load(id pull.ID) *wire.Notice
	// Reaches says whether the topic is for a peer.
	Reaches(roster.ID) bool
	// Slots returns how many notices the epoch has room for.
	Slots() int
}

const (
	// promptOffers is to how many other committees a notice is offered at once;
	// the rest hear with the next frame. It is enough to mend a cut branch.
	promptOffers = 3
	// askTimeout allows for a round trip across the world, and two ticks.
	askTimeout = 500 * time.Millisecond
	// maxIgnored bounds the memory of notices that are not worth fetching again.
	maxIgnored = 1 << 12
)

// Spread is one topic in one epoch.
type Spread struct {
	*role.View
	Pull *pull.Queue
	// Recovered is called for each notice fetched from all that a neighbour had.
	Recovered func()
	// Rootless is set if notices come in at many peers, so that there is no tree: they are only offered, and at once.
	Rootless bool

	store     Store
	have      map[pull.ID]bool
	order     []pull.ID
	ignored   map[pull.ID]bool
	convicted map[roster.ID]bool
}

// New returns a topic with no notices.
func New(v *role.View, topic wire.Topic, store Store) *Spread {
	s := &Spread{
		View: v, Recovered: func() {}, store: store,
		have: map[pull.ID]bool{}, ignored: map[pull.ID]bool{}, convicted: map[roster.ID]bool{},
	}
	s.Pull = pull.New(v, pull.Config{Topic: topic, Timeout: askTimeout, Brisk: !v.Sampled(), MaxOffers: store.Slots(), Has: s.has, Load: s.load})
	return s
}

func (s *Spread) has(id pull.ID) bool { return s.have[id] || s.ignored[id] }

func (s *Spread) load(id pull.ID) []byte {
	if n := s.store.Load(id); n != nil {
		return wire.Encode(&wire.Message_Notice{Notice: n})
	}
	return nil
}

// Have notes a notice that the store has, without spreading it.
func (s *Spread) Have(id pull.ID) { s.have[id], s.order = true, append(s.order, id) }

// Greet offers a neighbour every notice.
func (s *Spread) Greet(id roster.ID) {
	if len(s.order) > 0 {
		s.Office.Send(id, s.Pull.Offering(s.order, true), post.Now)
	}
}

// TakeOffer notes what a neighbour has.
func (s *Spread) TakeOffer(from roster.ID, o *wire.Offer) {
	if !s.convicted[from] {
		s.Pull.Offered(from, o)
	}
}

// Take judges a notice from a neighbour, or from this peer itself, and passes it on.
func (s *Spread) Take(from roster.ID, n *wire.Notice) Verdict {
	if s.convicted[from] {
		return Ignored
	}
	digest := Digest(n)
	id := pull.ID(digest[:])
	if s.has(id) {
		s.Counters["notices_repeated"]++
		return Ignored
	}
	verdict := s.store.Take(digest, n)
	switch verdict {
	case Forged:
		s.convicted[from] = from != s.Self
		s.Counters["notices_forged"]++
	case Ignored:
		if len(s.ignored) == maxIgnored {
			clear(s.ignored)
		}
		s.ignored[id] = true
		s.Pull.Got(id, from)
	case Accepted:
		s.Have(id)
		asked, holders := s.Pull.Asked(id, from), append(s.Pull.Sources(id), from)
		_, backlog := s.Pull.Got(id, from)
		if backlog {
			s.Recovered()
		}
		s.pass(id, n, holders, asked, backlog)
	}
	return verdict
}

// pass pushes a notice to this peer's branches of the tree, and offers it to other neighbours that may lack it.
func (s *Spread) pass(id pull.ID, n *wire.Notice, holders []roster.ID, asked, old bool) {
	var branches []roster.ID
	var message []byte
	if !asked && !s.Rootless {
		if branches = s.branches(roster.ID(n.Author)); len(branches) > 0 {
			message = wire.Encode(&wire.Message_Notice{Notice: n})
		}
	}
	offer, up, prompt := s.Pull.Offering([]pull.ID{id}, false), s.Office.Up(), promptOffers
	first := s.Random.IntN(len(up) + 1)
	for i := range up {
		to := up[(first+i)%len(up)]
		switch mate := s.Router != nil && s.Router.IsMate(to); {
		case slices.Contains(holders, to) || !s.store.Reaches(to):
		case slices.Contains(branches, to):
			s.Office.Send(to, message, post.Now)
		case s.Rootless:
			s.Office.Send(to, offer, post.Now)
		case !old && mate && asked: // The push missed this peer, so it may have missed the committee.
			s.Office.Send(to, offer, post.Now)
		case !old && !mate && !asked && prompt > 0:
			prompt--
			s.Office.Send(to, offer, post.Now)
		default:
			s.Office.Send(to, offer, post.Lazy)
		}
	}
}

// branches returns this peer's children in an author's tree.
func (s *Spread) branches(author roster.ID) []roster.ID {
	root, ok := s.Layout.Place(author)
	if !ok || s.Router == nil || s.Layout.At(s.Router.Home.Committee, root.Seat) != s.Self {
		return nil
	}
	home, branches := s.Router.Home.Committee, slices.Clone(s.Router.Mates)
	for _, c := range s.Layout.Adjacent(home) {
		if c != root.Committee && s.Layout.Before(root.Committee, c) == home {
			branches = append(branches, s.Layout.At(c, root.Seat))
		}
	}
	return branches
}
