package liar

import (
	"cmp"
	"slices"

	"tallyfold.org/tallyfold/internal/count/bundle"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// maxRepeatable bounds the true reports that a liar keeps in an epoch, to say again; later ones are not kept.
const maxRepeatable = 1 << 16

// refrain is true reports that a liar can send to one committee, in their holder's name.
type refrain struct {
	holder    roster.ID
	committee int
	reports   []evidence.Report
	next      int // the first of them to go next time
}

// repertoire is what a liar has to repeat in one epoch.
type repertoire struct {
	refrains []*refrain
	known    map[uint64]bool // by short digest
	turn     int             // of the refrains
	sent     int
}

// learn keeps the true reports that a liar can pass off as coming from their
// holders: its own, and those whose way to a committee leads through it.
func (l *Liar) learn(epoch uint64, packed []byte) {
	if !l.does(trace.Repeat) {
		return
	}
	p := l.plot(epoch)
	reports, _ := evidence.Unpack(packed)
	for _, r := range reports {
		if p == nil || len(p.repeats.known) >= maxRepeatable {
			return
		}
		committee, digest := p.Committee(r.Item, 0), evidence.Short(r.Digest())
		if p.repeats.known[digest] || l.isCounterfeit(r.Evidence) || !l.speaksFor(p, r.Holder, committee) {
			continue
		}
		if p.repeats.known[digest] = true; p.Rules.Check(r) == nil { // A forgery would close the flow.
			r.Evidence = slices.Clone(r.Evidence)
			p.repeats.add(r, committee)
		}
	}
}

func (l *Liar) speaksFor(p *plot, holder roster.ID, committee int) bool {
	place, ok := p.Layout.Place(holder)
	if holder == l.self || !ok {
		return ok
	}
	at := place.Committee
	for at != committee && at != p.home() {
		at = p.Layout.Toward(at, committee)
	}
	return at != committee
}

func (r *repertoire) add(report evidence.Report, committee int) {
	i := slices.IndexFunc(r.refrains, func(f *refrain) bool { return f.holder == report.Holder && f.committee == committee })
	if i < 0 {
		i, r.refrains = len(r.refrains), append(r.refrains, &refrain{holder: report.Holder, committee: committee})
	}
	r.refrains[i].reports = append(r.refrains[i].reports, report)
}

// repeat sends the repeats that are due. Each passes every check, so a member
// that charged for it would have that much less room for reports that are new.
func (l *Liar) repeat(p *plot) {
	r, due := &p.repeats, int(l.elapsed(p)*float64(cmp.Or(l.plan.repeats.Count, defaultFlood)))
	for range r.refrains {
		if r.sent >= due {
			return
		}
		r.turn = (r.turn + 1) % len(r.refrains)
		r.sent += l.recite(p, r.refrains[r.turn], due-r.sent)
	}
}

// recite sends about so many of a refrain's reports, and returns how many: a
// liar's own down any lane with an honest end, and another's down the lane that it serves.
func (l *Liar) recite(p *plot, f *refrain, most int) int {
	lanes := []int{p.Router.Home.Seat}
	if f.holder == l.self {
		lanes = l.targets(p)
	}
	lanes = slices.DeleteFunc(lanes, func(lane int) bool { return l.den.has(p.Layout.At(f.committee, lane)) })
	if len(lanes) == 0 {
		return 0
	}
	part := f.reports[f.next:min(len(f.reports), f.next+min(1+most/len(lanes), bundle.MaxReports))]
	f.next = (f.next + len(part)) % len(f.reports)
	message := &wire.Message_Reports{Reports: &wire.Reports{Epoch: p.Epoch, Reports: evidence.PackAll(part)}}
	if f.holder == l.self {
		p.Router.Send(post.ToLane(f.committee), message, post.Lazy, lanes...)
	} else {
		parcel := &wire.Parcel{
			RosterVersion: p.Layout.Roster.Version, Origin: uint32(f.holder), Lane: uint32(lanes[0]),
			Committee: uint32(f.committee), Message: wire.Encode(message),
		}
		p.Router.Carry(parcel, wire.Encode(&wire.Message_Parcel{Parcel: parcel}))
	}
	return len(part) * len(lanes)
}

// targets returns the victims' own lanes, on which they report first; or with no victims, all.
func (l *Liar) targets(p *plot) (lanes []int) {
	for _, victim := range l.plan.repeats.Victims {
		if place, ok := p.Layout.Place(roster.ID(victim)); ok {
			lanes = append(lanes, place.Seat)
		}
	}
	if lanes == nil {
		return l.random.Perm(p.Layout.Lanes())
	}
	return lanes
}
