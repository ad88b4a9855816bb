package change

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

const ballotDomain sig.Domain = "ballot"

// Limits on a ballot. Together they keep a version within roster.MaxDifference. What is left over waits for the next.
const (
	MaxChanges = 2000
	MaxAbsent  = 250_000
	// MaxBallotSize is in bytes of JSON. It has room for both, with the longest addresses.
	MaxBallotSize = 5 << 20
)

// Ballot is what one authority wants in the next version.
type Ballot struct {
	Authority int `json:"authority"` // its place in the policy
	// Epoch is that in which it was cast. An authority casts its ballot anew in each, so that a silent one's lapses.
	Epoch   uint64      `json:"epoch,omitempty"`
	Changes []Change    `json:"changes,omitempty"`
	Absent  []roster.ID `json:"absent,omitempty"` // the peers to Drop, ascending
	// Reseed asks for a version even if no change has a quorum.
	Reseed bool `json:"reseed,omitempty"`
	// Early asks for no version yet. The ballot counts only if a quorum of others do.
	Early     bool   `json:"early,omitempty"`
	Signature []byte `json:"signature,omitempty"`
}

// UnmarshalJSON refuses a ballot that is over the limits before it takes any memory. Three bytes can make a Change of hundreds.
func (b *Ballot) UnmarshalJSON(data []byte) error {
	if len(data) > MaxBallotSize {
		return fmt.Errorf("%d bytes is too long for a ballot", len(data))
	}
	var lists struct{ Changes, Absent length }
	if err := json.Unmarshal(data, &lists); err != nil {
		return err
	}
	if lists.Changes > MaxChanges || lists.Absent > MaxAbsent {
		return fmt.Errorf("%d changes and %d absent peers are too many for a ballot", lists.Changes, lists.Absent)
	}
	type plain Ballot
	return json.Unmarshal(data, (*plain)(b))
}

// length counts the elements of a list in JSON, and keeps none. It adds up the lists of a name that is repeated.
type length int

func (n *length) UnmarshalJSON(data []byte) error {
	var elements []ignored
	err := json.Unmarshal(data, &elements)
	*n += length(len(elements))
	return err
}

type ignored struct{}

func (*ignored) UnmarshalJSON([]byte) error { return nil }

// Sign returns the ballot as cast by the authority with this key, for the version after b.
func (b *Base) Sign(key *sig.PrivateKey, ballot Ballot) Ballot {
	ballot.Authority = slices.Index(b.Policy.Authorities, key.Public())
	ballot.Signature = b.Network.Sign(key, ballotDomain, b.body(ballot))
	return ballot
}

func (b *Base) body(ballot Ballot) []byte {
	previous := b.Roster.Digest()
	ballot.Signature = nil
	return append(previous[:], encode(ballot)...)
}

// Verify reports whether a ballot is within the limits, and its authority cast it for the version after b.
func (b *Base) Verify(ballot Ballot) bool {
	if ballot.Authority < 0 || ballot.Authority >= len(b.Policy.Authorities) {
		return false
	}
	if len(ballot.Changes) > MaxChanges || len(ballot.Absent) > MaxAbsent || len(encode(ballot)) > MaxBallotSize {
		return false
	}
	return b.Network.Verify(b.Policy.Authorities[ballot.Authority], ballotDomain, b.body(ballot), ballot.Signature)
}

// Outcome is what a set of ballots make of a version.
type Outcome struct {
	Draft   *roster.Roster // its first epoch is yet to be chosen
	Changes []Change       // those that were made
	Ballots []Ballot       // those that were counted
	Records [][]byte       // of the changes, encoded; whoever signs the version must have them on its disk
}

// Bundle encodes ballots, which are by ascending authority, for Count.
func Bundle(ballots []Ballot) []byte { return encode(ballots) }

// Count returns the outcome of a Bundle. It fails unless the ballots are true, and call for a new version.
func (b *Base) Count(bundle []byte) (*Outcome, error) {
	ballots, err := b.unbundle(bundle)
	if err != nil {
		return nil, err
	}
	reseeds, due := 0, 0
	for i, ballot := range ballots {
		if !b.Verify(ballot) || i > 0 && ballot.Authority <= ballots[i-1].Authority {
			return nil, fmt.Errorf("the ballot of authority %d is false, repeated or out of order", ballot.Authority)
		}
		if ballot.Reseed {
			reseeds++
		}
		if !ballot.Early {
			due++
		}
	}
	if due < Quorum(b.Policy) {
		return nil, errNoCall
	}
	changes, reseed := append(b.carried(ballots), b.dropped(ballots)...), reseeds >= Quorum(b.Policy)
	if len(changes) == 0 && !reseed {
		return nil, errNoCall
	}
	if b.earlier == nil {
		changes = b.keepingMost(changes)
	}
	outcome, err := b.enact(changes)
	if err != nil { // Too few peers would be left, so nobody goes.
		outcome, err = b.enact(slices.DeleteFunc(changes, removes))
	}
	if err != nil {
		return nil, err
	}
	if len(outcome.Changes) == 0 && !reseed {
		return nil, errNoCall
	}
	outcome.Ballots = ballots
	return outcome, nil
}

func (b *Base) unbundle(bundle []byte) (ballots []Ballot, err error) {
	most, count := len(b.Policy.Authorities), length(0)
	if len(bundle) > (MaxBallotSize+2)*most {
		return nil, fmt.Errorf("%d bytes is too long for the ballots", len(bundle))
	}
	if err := json.Unmarshal(bundle, &count); err != nil || int(count) > most {
		return nil, fmt.Errorf("that is not a list of at most %d ballots", most)
	}
	if err := json.Unmarshal(bundle, &ballots); err != nil {
		return nil, fmt.Errorf("malformed ballots: %w", err)
	}
	if !bytes.Equal(bundle, Bundle(ballots)) { // Every authority would store any padding, and show it.
		return nil, errors.New("the bundle has more than its ballots")
	}
	return ballots, nil
}

var errNoCall = errors.New("the ballots call for no new version")

func removes(c Change) bool { return c.Kind == Leave || c.Kind == Drop || c.Kind == Expel }

// carried returns the changes that have enough support, in the order of their encoding.
func (b *Base) carried(ballots []Ballot) (carried []Change) {
	changes, supporters := map[string]Change{}, map[string][]sig.PublicKey{}
	for _, ballot := range ballots {
		authority := b.Policy.Authorities[ballot.Authority]
		for _, c := range ballot.Changes {
			if name := string(c.Encode()); !slices.Contains(supporters[name], authority) {
				changes[name], supporters[name] = c, append(supporters[name], authority)
			}
		}
	}
	room := b.room(ballots)
	for _, name := range slices.Sorted(maps.Keys(changes)) {
		c := changes[name]
		unapproved := c.Pass != nil && c.Pass.Approval && !slices.Contains(supporters[name], c.Pass.Giver)
		support := len(supporters[name])
		if c.Stands() && b.Has(c) && b.earlier == nil { // An authority that is silent has not withdrawn its vote.
			support += len(b.Policy.Authorities) - len(ballots)
		}
		if support < Quorum(b.Policy) || unapproved {
			continue
		}
		if giver, adds := c.share(); adds {
			if room[giver]--; room[giver] < 0 {
				continue
			}
		}
		carried = append(carried, c)
	}
	return carried
}

// room returns, by giver, the most applicants and returning peers that each of a quorum of the ballots has. An honest ballot has no more than
// its authority's quota allows. But the ballots need not have the same ones, and so together could carry more.
func (b *Base) room(ballots []Ballot) map[sig.PublicKey]int {
	counts := map[sig.PublicKey][]int{}
	for _, ballot := range ballots {
		own := map[sig.PublicKey]int{}
		for _, c := range ballot.Changes {
			if giver, adds := c.share(); adds {
				own[giver]++
			}
		}
		for giver, count := range own {
			counts[giver] = append(counts[giver], count)
		}
	}
	room := map[sig.PublicKey]int{}
	for giver, counts := range counts {
		room[giver] = b.reachedByQuorum(counts)
	}
	return room
}

// reachedByQuorum returns the highest number that a quorum of the counts reach.
func (b *Base) reachedByQuorum(counts []int) int {
	if len(counts) < Quorum(b.Policy) {
		return 0
	}
	slices.Sort(counts)
	return counts[len(counts)-Quorum(b.Policy)]
}

// dropped returns a Drop for each peer that a quorum find absent, but no more than each of a quorum would drop.
func (b *Base) dropped(ballots []Ballot) (drops []Change) {
	witnesses, counts := map[roster.ID]int{}, []int{}
	for _, ballot := range ballots {
		counts = append(counts, len(ballot.Absent))
		for _, id := range slices.Compact(slices.Sorted(slices.Values(ballot.Absent))) {
			witnesses[id]++
		}
	}
	for _, id := range slices.Sorted(maps.Keys(witnesses)) {
		if m, enrolled := b.Roster.Member(id); enrolled && witnesses[id] >= Quorum(b.Policy) {
			drops = append(drops, Change{Kind: Drop, Key: m.Key, Address: m.Address})
		}
	}
	if b.earlier != nil {
		return drops
	}
	return drops[:min(len(drops), b.reachedByQuorum(counts))]
}
