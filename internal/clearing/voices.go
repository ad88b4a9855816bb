package clearing

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
)

// maxVoices is how many members speak for a larger roster. Each version draws them anew, so liars cannot gather there.
const maxVoices = 1024

// maxCouncils is through how many changes of the authorities their clearings last.
const maxCouncils = 16

// Voices is whose pleas count under one roster version, and whose are kept. It never changes.
type Voices struct {
	// Version is the one in force.
	Version uint64
	// Needed is how many of either kind clear a key.
	Needed Count

	rosters *roster.Chain
	members int
	// heard has the signers of the versions around it too, so that a change of roster finds their pleas in place. Those that count are true.
	heard map[Signer]bool
	// departed has the last keys of members that have gone, and are heard only so that they can be handed their pleas if they return.
	departed map[Signer]sig.PublicKey
	// councils has the earlier sets of authorities, and goneIn the first version without each former one. mayLie is how many present ones may.
	councils []council
	goneIn   map[Signer]uint64
	mayLie   int
}

// Count is a number of signers.
type Count struct{ Members, Authorities int }

func (c *Count) add(s Signer) {
	if s.IsAuthority() {
		c.Authorities++
	} else {
		c.Members++
	}
}

// carry says whether some askers clear a key, given how many of them count.
//
// A change of the authorities ends no clearing: what a quorum asked for before it stands, while more of those remain than may lie.
func (v *Voices) carry(c Count, askers iter.Seq[Asker]) bool {
	if c.Members >= v.Needed.Members || c.Authorities >= v.Needed.Authorities {
		return true
	}
	return c.Authorities > v.mayLie && slices.ContainsFunc(v.councils, func(then council) bool {
		asking, remaining := 0, 0
		for a := range askers {
			if a.Under < then.until && slices.Contains(then.Authorities, a.Plea.Signer.Authority) {
				if asking++; v.heard[a.Plea.Signer] {
					remaining++
				}
			}
		}
		return asking >= then.Quorum && remaining > v.mayLie
	})
}

// Suffice says whether some askers would clear a key.
func (v *Voices) Suffice(askers []Asker) bool {
	var c Count
	for _, a := range askers {
		if v.heard[a.Plea.Signer] {
			c.add(a.Plea.Signer)
		}
	}
	return v.carry(c, slices.Values(askers))
}

// A council is the authorities as they were until some version.
type council struct {
	*genesis.Policy
	until uint64
}

// hearCouncils notes the authorities as they were before their latest changes.
func (v *Voices) hearCouncils(g *genesis.Genesis) {
	present := v.rosters.Latest().PolicyUnder(g).Authorities
	for _, change := range slices.Backward(v.rosters.Changes()) {
		before, after := v.rosters.Signers(change.Version), change.PolicyUnder(g)
		if len(v.councils) == maxCouncils || slices.Equal(before.Authorities, after.Authorities) {
			continue
		}
		if change.Version <= v.Version {
			v.councils = append(v.councils, council{before, change.Version})
		}
		for _, key := range before.Authorities {
			if s := (Signer{Authority: key}); v.goneIn[s] == 0 && !slices.Contains(present, key) {
				counts := v.heard[s]
				v.goneIn[s], v.heard[s] = change.Version, counts
			}
		}
	}
}

// NewVoices takes a chain that will not change, and its version that is in force.
func NewVoices(g *genesis.Genesis, rosters *roster.Chain, inForce *roster.Roster) *Voices {
	v := &Voices{
		Version: inForce.Version, Needed: Count{membersNeeded(inForce.Len()), inForce.PolicyUnder(g).Quorum},
		members: inForce.Len(), departed: map[Signer]sig.PublicKey{},
		rosters: rosters, heard: map[Signer]bool{}, goneIn: map[Signer]uint64{}, mayLie: rules.MayLie(len(inForce.PolicyUnder(g).Authorities)),
	}
	for _, r := range rosters.Versions() {
		if r.Version < min(inForce.Version, rosters.Latest().Version-1) {
			continue
		}
		hear := func(s Signer) { v.heard[s] = v.heard[s] || r.Version == inForce.Version }
		for _, id := range draw(r.IDs(), r.Seed) {
			hear(Signer{Member: id})
		}
		for _, key := range r.PolicyUnder(g).Authorities {
			hear(Signer{Authority: key})
		}
	}
	v.hearCouncils(g)
	v.hearDeparted()
	return v
}

// hearDeparted notes the latest members to have gone, as far as the rosters still name their keys, where every member has a voice.
func (v *Voices) hearDeparted() {
	hear := func(id roster.ID, key sig.PublicKey) {
		s := Signer{Member: id}
		if _, stays := v.keyOf(id); !stays && !v.Hears(s) && len(v.departed) < maxVoices {
			v.heard[s], v.departed[s] = false, key
		}
	}
	for _, r := range slices.Backward(v.rosters.Versions()) {
		if r.Len() > maxVoices {
			return
		}
		for _, id := range r.IDs() {
			key, _ := r.Key(id)
			hear(id, key)
		}
		for _, f := range slices.Backward(r.Former) {
			hear(f.ID, f.Key)
		}
	}
}

// membersNeeded is one more than may lie. Of a sample, it is six standard deviations more: liars fill that once in 10^9 versions.
func membersNeeded(members int) int {
	if members <= maxVoices {
		return rules.MayLie(members) + 1
	}
	variance := 2 * maxVoices * float64(members-maxVoices) / (9 * float64(members-1))
	return min(rules.MayLie(members), rules.MayLie(maxVoices)+1+int(math.Ceil(6*math.Sqrt(variance)))) + 1
}

func draw(ids []roster.ID, seed []byte) []roster.ID {
	if len(ids) <= maxVoices {
		return ids
	}
	drawn, taken := make([]roster.ID, 0, maxVoices), map[roster.ID]bool{}
	for i := uint64(0); len(drawn) < maxVoices; i++ {
		lot := sha256.Sum256(binary.BigEndian.AppendUint64(slices.Concat([]byte("tallyfold/v1/voices\x00"), seed), i))
		if id := ids[binary.BigEndian.Uint64(lot[:])%uint64(len(ids))]; !taken[id] {
			drawn, taken[id] = append(drawn, id), true
		}
	}
	return drawn
}

// Hears says whether a signer's plea is kept and passed on.
func (v *Voices) Hears(s Signer) bool {
	_, heard := v.heard[s]
	return heard
}

func (v *Voices) latest() uint64 { return v.rosters.Latest().Version }

func (v *Voices) keyOf(id roster.ID) (sig.PublicKey, bool) { return v.rosters.Latest().Key(id) }

// Check returns an error unless a plea is by a signer that is heard, under that signer's key.
func (v *Voices) Check(p *Plea) error {
	if gone := v.goneIn[p.Signer]; !v.Hears(p.Signer) || gone != 0 && p.Edition.Roster >= gone {
		return fmt.Errorf("%v has no voice under roster %d; `tallyfold roster show` names its members and authorities", p.Signer, v.Version)
	}
	if p.Edition.Roster > v.latest() {
		return fmt.Errorf("the plea of %v is under roster %d, and the latest here is %d", p.Signer, p.Edition.Roster, v.latest())
	}
	key, named := p.Signer.Authority, true
	if last, departed := v.departed[p.Signer]; departed {
		key = last
	} else if !p.Signer.IsAuthority() { // A plea outlasts the versions that are kept, as long as its key does.
		key, named = v.rosters.Version(max(p.Edition.Roster, v.rosters.Oldest().Version)).Key(p.Signer.Member)
	}
	if !named || key != p.Key {
		return fmt.Errorf("the plea of %v is signed by another's key", p.Signer)
	}
	return nil
}

// Rosters returns the versions under which a member may sign, the best first.
func (v *Voices) Rosters() []*roster.Roster {
	return []*roster.Roster{v.rosters.Latest(), v.rosters.Version(v.Version)}
}

// Outdated says whether a member must sign its last plea again. That may be nil.
func (v *Voices) Outdated(last *Plea, a Author) bool {
	if last == nil { // After a change of key it signs an empty one, or whoever finds the old key could speak for it.
		return slices.ContainsFunc(v.rosters.Versions(), func(r *roster.Roster) bool {
			key, named := r.Key(a.Signer.Member)
			return named && r.Version < a.Roster && key != a.Key.Public()
		})
	}
	// Neighbours that have yet to get the version which draws it would take an older plea for that of a former voice.
	drawnAnew := v.rosters.Latest().NextID > maxVoices && v.Hears(a.Signer) && last.Edition.Roster < a.Roster && len(last.Requests) > 0
	return last.Signer != a.Signer || last.Key != a.Key.Public() || drawnAnew
}
