package verdict

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/gossip"
	"tallyfold.org/tallyfold/internal/count/member"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/tally"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	voteEvery = 500 * time.Millisecond
	// maxItems bounds the items that one member can have its mates keep votes on.
	maxItems = 1 << 14
	// fullBytes ends a message of votes or verdicts.
	fullBytes = 256 << 10
)

// Voter signs a member's tallies, and in its turn publishes its committee's verdicts.
type Voter struct {
	*member.Member
	editions *Editions
	grown    map[evidence.Item]bool
	votes    map[evidence.Item]map[roster.ID]Vote
	opened   map[roster.ID]int
	voteAt   time.Duration
	turn     int64
}

// NewVoter watches a member's tally.
func NewVoter(m *member.Member, e *Editions) *Voter {
	v := &Voter{
		Member: m, editions: e,
		grown: map[evidence.Item]bool{}, votes: map[evidence.Item]map[roster.ID]Vote{}, opened: map[roster.ID]int{},
	}
	m.Grew = func(item evidence.Item, holders int) {
		if news(m.View, item, holders) && m.Committee(item, 0) == m.Router.Home.Committee {
			v.grown[item] = true
		}
	}
	return v
}

// Tick votes and publishes.
func (v *Voter) Tick() {
	if !v.Ready() {
		return
	}
	if v.Now.Mono >= v.voteAt {
		v.voteAt = v.Now.Mono + voteEvery
		v.vote()
	}
	if turn := int64(v.Now.Wall.Sub(v.Start()) / turnEvery); turn != v.turn {
		v.turn = turn
		if int(turn)%v.Layout.Size(v.Router.Home.Committee) == v.Router.Home.Seat {
			v.publish()
		}
	}
}

// A member's vote travels as a verdict of one.
func (v *Voter) vote() {
	var packed []byte
	for _, item := range slices.Sorted(maps.Keys(v.grown)) {
		if len(packed) >= fullBytes {
			break
		}
		delete(v.grown, item)
		count := len(v.Tally.Among(item, func(id roster.ID) bool { return v.Ticket(v.Router.Home.Committee, id) <= v.BaseCutoff }))
		if signature := v.Sign(tally.Domain, tally.Body(v.Epoch, item, count)); signature != nil && news(v.View, item, count) {
			packed = Verdict{item, []Vote{{v.Self, count, signature}}}.Pack(packed)
		}
	}
	if packed != nil {
		tallies := &wire.Tallies{Epoch: v.Epoch, Tallies: packed}
		v.Router.Tell(&wire.Message_Tallies{Tallies: tallies}, post.Soon)
		_ = v.TakeTallies(v.Self, tallies) // They are well formed.
	}
}

// Greet has this member vote again on what is still open, since a mate has missed its votes.
func (v *Voter) Greet(id roster.ID) {
	if v.Router.IsMate(id) {
		for item := range v.votes {
			v.grown[item] = true
		}
	}
}

// TakeTallies keeps a member's latest votes, unchecked.
func (v *Voter) TakeTallies(from roster.ID, w *wire.Tallies) error {
	verdicts, err := Unpack(w.Tallies)
	if err != nil || from != v.Self && !v.Router.IsMate(from) {
		return err
	}
	for _, one := range verdicts {
		if v.votes[one.Item] == nil {
			if v.opened[from]++; v.opened[from] > maxItems {
				continue
			}
			v.votes[one.Item] = map[roster.ID]Vote{}
		}
		v.votes[one.Item][from] = Vote{from, one.Votes[0].Count, slices.Clone(one.Votes[0].Signature)}
	}
	return nil
}

func (v *Voter) publish() {
	var body []byte
	for _, item := range slices.Sorted(maps.Keys(v.votes)) {
		if verdict, ok := v.decide(item); ok && len(body) < fullBytes {
			body = verdict.Pack(body)
		}
	}
	if body == nil {
		return
	}
	n := &wire.Notice{Epoch: v.Epoch, Topic: wire.Topic_TOPIC_EDITIONS, Slot: uint32(v.turn), Author: uint32(v.Self), Body: body}
	digest := gossip.Digest(n)
	n.Signatures = v.Sign(Domain, digest[:])
	v.editions.Spread.Take(v.Self, n)
}

// decide returns the majority of true votes that gives an item its highest count, if that is news.
func (v *Voter) decide(item evidence.Item) (Verdict, bool) {
	majority := v.Layout.Majority(v.Router.Home.Committee)
	for votes := v.votes[item]; ; {
		maps.DeleteFunc(votes, func(_ roster.ID, vote Vote) bool { return !news(v.View, item, vote.Count) })
		if len(votes) == 0 {
			delete(v.votes, item)
		}
		if len(votes) < majority {
			return Verdict{}, false
		}
		verdict := Verdict{item, slices.SortedFunc(maps.Values(votes), func(a, b Vote) int {
			return cmp.Or(b.Count-a.Count, cmp.Compare(a.Member, b.Member))
		})[:majority]}
		slices.SortFunc(verdict.Votes, func(a, b Vote) int { return cmp.Compare(a.Member, b.Member) })
		valid := v.Network.VerifyEach(verdict.claims(v.View))
		if !slices.Contains(valid, false) {
			return verdict, verdict.quorate(v.View)
		}
		for i, ok := range valid {
			if !ok {
				delete(votes, verdict.Votes[i].Member)
			}
		}
	}
}
