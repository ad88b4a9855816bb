// Package proof says what it takes to list an item, and at what count.
//
// A listing always takes the threshold's number of distinct holders with true
// evidence; it never rests on an estimate. A proof's entry follows from the proof
// alone, so whoever sends one can leave reports out, which lowers the count, but
// cannot raise it.
package proof

import (
	"errors"
	"math"
	"slices"
	"sort"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// MaxReports bounds a proof.
	MaxReports = 1 << 13
	// MaxBytes bounds its WholeSize, and so bounds it sooner if its evidence has excerpts.
	MaxBytes = 1 << 20
	// Rising is how many reports under the base cutoff earn an item a call. One at the threshold sends about 32.
	Rising = 10
)

// Proof is an item's reports in one epoch, in the order of their holders.
type Proof struct {
	Item      evidence.Item
	CountedIn uint64
	Reports   []evidence.Report
}

// Pack appends the proof's wire form.
func (p Proof) Pack(b []byte) []byte {
	b = wire.AppendUint32(wire.AppendUint32(p.Item.Pack(b), uint32(p.CountedIn)), uint32(len(p.Reports)))
	for i, r := range p.Reports {
		if p.abridged() {
			b = p.abridge(i).pack(b, r)
		} else {
			b = r.PackHolder(b)
		}
	}
	return b
}

func (p Proof) abridged() bool { return p.Item.Scheme() == evidence.DKIM }

// Size returns a bound on the length of the wire form.
func (p Proof) Size() int {
	size := p.WholeSize()
	for i := 1; i < len(p.Reports) && p.abridged(); i++ {
		common := p.abridge(i)
		size -= common.start + common.end
	}
	return size
}

// WholeSize is what Size would be if no excerpt were abridged.
func (p Proof) WholeSize() int {
	size := len(p.Item) + 8 + len(p.Reports)*(evidence.SignedBytes+6)
	if p.abridged() {
		for _, r := range p.Reports {
			size += len(r.Evidence) - evidence.SignedBytes + 1 + abridgementBytes
		}
	}
	return size
}

// Fit returns the proof with as many of its lowest tickets as MaxBytes has room for.
func (p Proof) Fit(v *role.View) Proof {
	for p.WholeSize() > MaxBytes {
		p = p.Only(Choose(v, p.Item, p.Holders(), len(p.Reports)*MaxBytes/p.WholeSize()))
	}
	return p
}

// Only returns the proof with just these holders' reports.
func (p Proof) Only(holders []roster.ID) Proof {
	kept := slices.Sorted(slices.Values(holders))
	p.Reports = slices.DeleteFunc(slices.Clone(p.Reports), func(r evidence.Report) bool {
		_, found := slices.BinarySearch(kept, r.Holder)
		return !found
	})
	return p
}

// Clone returns a proof that does not keep the message that it came in alive.
func (p Proof) Clone() Proof {
	p.Reports = slices.Clone(p.Reports)
	for i := range p.Reports {
		p.Reports[i].Evidence = slices.Clone(p.Reports[i].Evidence)
	}
	return p
}

// Holders returns the peers that the proof has reports of.
func (p Proof) Holders() []roster.ID {
	holders := make([]roster.ID, len(p.Reports))
	for i, r := range p.Reports {
		holders[i] = r.Holder
	}
	return holders
}

// Began returns the date of the oldest evidence, in Unix seconds.
func (p Proof) Began() int64 {
	began := int64(math.MaxInt64)
	for _, r := range p.Reports {
		began = min(began, evidence.Date(r.Evidence).Unix())
	}
	return began
}

var errMalformed = errors.New("malformed proof")

// Unpack reads a run of proofs. None has a holder twice, or a signed copy.
func Unpack(b []byte) (proofs []Proof, err error) {
	for r := wire.NewReader(b); r.More(); {
		var p Proof
		if p.Item, err = evidence.ReadItem(r); err != nil {
			return nil, err
		}
		p.CountedIn = uint64(r.Uint32())
		n := int(r.Uint32())
		if n == 0 || n > min(MaxReports, r.Left()/64) {
			return nil, errMalformed
		}
		p.Reports = make([]evidence.Report, 0, n)
		for i := range n {
			report, err := p.readNext(r)
			if err != nil || i > 0 && report.Holder <= p.Reports[i-1].Holder {
				return nil, errMalformed
			}
			p.Reports = append(p.Reports, report)
		}
		if len(evidence.OnePerCopy(p.Reports)) < n || p.WholeSize() > MaxBytes {
			return nil, errMalformed
		}
		proofs = append(proofs, p)
	}
	return proofs, nil
}

func (p Proof) readNext(r *wire.Reader) (evidence.Report, error) {
	if p.abridged() {
		return p.readAbridged(r)
	}
	return evidence.ReadHolder(r, p.Item)
}

// Enough returns how many reports settle both an item's listing and its count.
func Enough(v *role.View) int { return max(v.Threshold, v.Genesis.Sample) }

// Entry returns what the proof says if its evidence holds, or false if it says
// nothing. The view is of the epoch that it is counted in.
func (p Proof) Entry(v *role.View) (Entry, bool) {
	return Reckon(v, p.Item, p.Holders(), func(i int) bool { return v.Blind(p.Reports[i].Evidence) })
}

// Reckon is Entry for holders whose evidence is not at hand. blind says whether the i'th's is older than the beacon.
func Reckon(v *role.View, item evidence.Item, holders []roster.ID, blind func(i int) bool) (Entry, bool) {
	e := Entry{Item: item, CountedIn: v.Epoch, Cutoff: role.AllTickets}
	if len(holders) >= v.Threshold {
		e.Count = len(holders)
	}
	if !v.Sampled() || len(holders) < Rising {
		return e, e.Count > 0
	}
	var all, unpicked []role.Ticket
	committee := v.Committee(item, 0)
	for i, holder := range holders {
		if all = append(all, v.Ticket(committee, holder)); blind(i) {
			unpicked = append(unpicked, all[i])
		}
	}
	slices.Sort(all)
	slices.Sort(unpicked)
	if e.Count == 0 {
		if v.Wide() {
			e.Cutoff = guess(v, all)
		}
		return e, all[Rising-1] <= v.BaseCutoff
	}
	if enough := Enough(v); len(all) >= enough {
		e.Cutoff = all[enough-1]
	}
	// Signed copies can be handed to the liars with the lowest tickets, so there tickets say nothing of how many there are.
	if k := v.Genesis.Sample; len(unpicked) >= k && item.Scheme() != evidence.DKIM {
		estimate := min(float64(k-1)/unpicked[k-1].Share(), float64(v.Layout.Roster.Len()))
		e.Count = max(e.Count, int(math.Round(estimate)))
	}
	return e, true
}

// guess returns the cutoff that has enough holders under it, unless the sample
// is two and a half standard deviations too large. The tickets are ascending.
func guess(v *role.View, tickets []role.Ticket) role.Ticket {
	k := sort.Search(len(tickets), func(i int) bool { return tickets[i] > v.BaseCutoff })
	if k < Rising {
		return role.AllTickets
	}
	least := k - int(math.Sqrt(float64(6*k)))
	return role.Ticket(min(uint64(tickets[k-1])*uint64(Enough(v))/uint64(least), uint64(role.AllTickets)))
}

// Choose returns the holders whose reports make the best proof: those with the lowest tickets.
func Choose(v *role.View, item evidence.Item, holders []roster.ID, most int) []roster.ID {
	if len(holders) <= most {
		return holders
	}
	committee, ranked := v.Committee(item, 0), make([]uint64, len(holders))
	for i, holder := range holders {
		ranked[i] = uint64(v.Ticket(committee, holder))<<32 | uint64(holder)
	}
	slices.Sort(ranked)
	chosen := make([]roster.ID, most)
	for i := range chosen {
		chosen[i] = roster.ID(ranked[i])
	}
	return chosen
}
