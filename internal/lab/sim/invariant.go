package sim

import (
	"fmt"
	"hash/maphash"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/feed"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

// witnessedFor is the guarantee of docs/heads.md: so long after a head has covered an entry, no honest peer denies it.
const witnessedFor = 21 * time.Second

// An oracle holds every honest peer of every run to what heads promise. It reads the updates as peers log them, and
// shares none of the feed's logic. The checker sees only the answers that it asks for; this sees every entry.
type oracle struct {
	seen    map[uint64]bool // hashes of records
	updates map[rules.Name]rules.Update
	// witnessed has the updates with entries, in the order in which heads first covered them. covered has their names.
	witnessed []witnessed
	covered   map[rules.Name]bool
	// judged counts the entries that have been looked up at some peer.
	judged int
}

type witnessed struct {
	entries []rules.Entry
	head    rules.Update
	at      time.Duration
}

// A trail is how far the oracle has got with one process. A list loses no entry but by expiry or dispute.
type trail struct {
	head      rules.Name
	covered   map[rules.Name]bool
	witnessed int
}

var recordSeed = maphash.MakeSeed()

// logged takes a record of an honest peer's log.
func (o *oracle) logged(now time.Duration, record []byte) {
	if !wire.Kind(record[0]).In(wire.Update, feed.HeldNote) {
		return
	}
	if o.seen == nil {
		o.seen, o.updates, o.covered = map[uint64]bool{}, map[rules.Name]rules.Update{}, map[rules.Name]bool{}
	}
	hash := maphash.Bytes(recordSeed, record)
	if o.seen[hash] {
		return
	}
	m, _ := wire.Decode(slices.Clone(record)) // The peer has checked it.
	u, _ := rules.ReadUpdate(m)
	o.seen[hash], o.updates[u.Name()] = true, u
	if u.Jury == rules.BareHead || u.Jury == rules.FirmHead {
		o.walk(u.Name(), o.covered, func(entries []rules.Entry) { o.witnessed = append(o.witnessed, witnessed{entries, u, now}) })
	}
}

// walk shows the entries that a name covers, but for those under names that are done.
func (o *oracle) walk(name rules.Name, done map[rules.Name]bool, show func([]rules.Entry)) {
	u, known := o.updates[name]
	if !known || done[name] {
		return
	}
	if done[name] = true; len(u.Entries) > 0 {
		show(u.Entries)
	}
	for _, earlier := range u.Names {
		o.walk(earlier, done, show)
	}
}

// judge follows each tick of an honest peer.
func (o *oracle) judge(p *process) {
	w, standing, l := p.world, p.machine.Standing(), p.machine.List()
	due := func() bool {
		return p.trail.witnessed < len(o.witnessed) && w.now >= o.witnessed[p.trail.witnessed].at+witnessedFor
	}
	if standing.Stale(p.now()) != "" || standing.Head.Name() == p.trail.head && !due() {
		return
	}
	if l.Doubt().Why != "" {
		return // It is judged once that is over.
	}
	denies := func(e rules.Entry) bool {
		o.judged++
		shown, doubt := l.Doubt().Lookup(e.Item)
		return shown.Count == 0 && doubt == "" && e.CountedIn+rules.Retain >= standing.Epoch
	}
	if p.trail.head = standing.Head.Name(); p.trail.covered == nil {
		p.trail.covered = map[rules.Name]bool{}
	}
	o.walk(p.trail.head, p.trail.covered, func(entries []rules.Entry) {
		if slices.ContainsFunc(entries, denies) {
			w.fail(fmt.Errorf("at t=%.1f peer %d denies an entry that the head of its answer covers", w.Now().Seconds(), p.node.id))
		}
	})
	for ; due(); p.trail.witnessed++ {
		first := o.witnessed[p.trail.witnessed]
		if slices.ContainsFunc(first.entries, denies) && !w.excuses(p.machine, first, standing.Head.VerifiedUpdate) {
			w.fail(fmt.Errorf("at t=%.1f peer %d denies an entry that a head covered %v before", w.Now().Seconds(), p.node.id, w.now-first.at))
		}
	}
}

// excuses says whether one of the guarantee's stated exceptions lets a later head leave an entry out.
func (w *world) excuses(m peer.Machine, first witnessed, later rules.VerifiedUpdate) bool {
	if r := m.Roster(first.head.Version); first.head.Version != later.Update().Version {
		next := m.Roster(first.head.Version + 1)
		return r == nil || next != nil && first.head.Epoch >= next.FromEpoch
	}
	r := m.Roster(first.head.Version)
	v := rules.Version{Roster: r, Layout: w.layout(w.signer.ID, r)}
	signers := first.head.Votes().All().Voters(v.Witnesses(first.head.Epoch))
	proposed := first.head.Time.Sub(dawn) - 2*clock.Skew
	lied := func(id roster.ID) bool { return w.nodes[id].liar }
	kept := func(id roster.ID) bool { return !lied(id) && w.nodes[id].diskLostAt <= max(0, proposed) }
	shared := slices.DeleteFunc(later.Update().Voters(later.Signers()), func(id roster.ID) bool { return !slices.Contains(signers, id) })
	switch {
	case !slices.ContainsFunc(signers, kept):
		return true
	case len(shared) == 0, slices.ContainsFunc(shared, kept):
		return false
	}
	// Each lies, or lost its disk and took the word of liars, or lost it before the head was complete.
	early := func(id roster.ID) bool { return w.nodes[id].diskLostAt <= first.at }
	return slices.ContainsFunc(signers, lied) || slices.ContainsFunc(shared, early)
}
