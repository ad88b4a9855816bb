package jury

import (
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/gossip"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/count/pull"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// proposableFor is for how long after its slot a finding may be proposed. Jurors
	// keep it longer, so that none lacks one that an honest editor names.
	proposableFor = 10 * time.Second
	keptFor       = proposableFor + 2*slotTolerance
	// servedFor is for how long a juror keeps a finding's certificate, for those that ask.
	servedFor = 2 * ballotTimeout
	// maxNamed and maxFoundEntries bound a proposal of findings, and its edition.
	maxNamed        = 512
	maxFoundEntries = 8 * MaxEntries
)

// Findings is a juror's store of what the panels have certified lately. Each juror
// fetches a finding once, and checks it once; proposals only name them.
//
// Its size is bounded by the panels' honest jurors, who vote once in a slot.
type Findings struct {
	*Jury
	Spread *gossip.Spread

	views func(epoch uint64) *role.View
	byID  map[pull.ID]*finding
	order []*finding // as they came
}

type finding struct {
	id      pull.ID
	notice  *wire.Notice // nil once it is no longer served
	entries []proof.Entry
	slot    uint32
	came    time.Duration
}

func newFindings(j *Jury, views func(epoch uint64) *role.View) *Findings {
	f := &Findings{Jury: j, views: views, byID: map[pull.ID]*finding{}}
	f.Spread = gossip.New(j.View, wire.Topic_TOPIC_FINDINGS, f)
	f.Spread.Rootless = true
	return f
}

// Reaches is true of jurors.
func (f *Findings) Reaches(id roster.ID) bool { return f.Has(id) }

// Take keeps a finding if its panel has certified it.
func (f *Findings) Take(digest [32]byte, n *wire.Notice) gossip.Verdict {
	entries, err := proof.UnpackEntries(n.Body)
	if panel := PanelOf(n.Topic); err != nil || panel == 0 || panel > len(f.Panels) || !f.Panels[panel-1].Certifies(n) {
		return gossip.Forged
	}
	if f.age(n.Slot) > keptFor {
		return gossip.Ignored
	}
	found := &finding{id: pull.ID(digest[:]), notice: n, entries: entries, slot: n.Slot, came: f.Now.Mono}
	f.byID[found.id], f.order = found, append(f.order, found)
	f.Counters["findings"]++
	return gossip.Accepted
}

// TakeSent takes a finding from the end of a lane, unless it adds nothing.
func (f *Findings) TakeSent(flow post.Flow, n *wire.Notice) {
	entries, _ := proof.UnpackEntries(n.Body)
	news := slices.ContainsFunc(entries, func(e proof.Entry) bool { return newsOf(f.views, e) != proof.None })
	if news && f.Spread.Take(f.Self, n) == gossip.Forged {
		f.Router.Close(flow)
	}
}

// Load returns a finding that came lately.
func (f *Findings) Load(id pull.ID) *wire.Notice {
	if found := f.byID[id]; found != nil {
		return found.notice
	}
	return nil
}

func (f *Findings) age(slot uint32) time.Duration { return f.Now.Wall.Sub(f.SlotStart(slot)) }

func (f *Findings) tick() {
	f.order = slices.DeleteFunc(f.order, func(found *finding) bool {
		held := f.Now.Mono - found.came
		if held > servedFor {
			found.notice = nil
		}
		if held > keptFor {
			delete(f.byID, found.id)
		}
		return held > keptFor
	})
	f.Spread.Pull.Tick()
}

// entries returns those of some findings, in order, or false if one has not come.
func (f *Findings) entries(ids []pull.ID) (entries []proof.Entry, ok bool) {
	if slices.ContainsFunc(ids, func(id pull.ID) bool { return f.byID[id] == nil }) {
		return nil, false
	}
	for _, id := range ids {
		entries = append(entries, f.byID[id].entries...)
	}
	return entries, true
}

// readNames reads a proposal of findings, which names none twice.
func readNames(n *wire.Notice) (hearing, bool) {
	const size = len(pull.ID{})
	h := hearing{proposal: n}
	if len(n.Body)%size != 0 || len(n.Body) > maxNamed*size {
		return h, false
	}
	for name := range slices.Chunk(n.Body, size) {
		if slices.Contains(h.findings, pull.ID(name)) {
			return h, false
		}
		h.findings = append(h.findings, pull.ID(name))
	}
	return h, true
}

// proposeFindings names the findings that have news, the oldest first.
func (e *Editor) proposeFindings(slot uint32) {
	var names []byte
	var entries []proof.Entry
	named, waited := 0, time.Duration(-1)
	taken := map[proof.Entry]bool{} // Editors of a panel can race each other.
	fresh := func(entry proof.Entry) bool { return !taken[entry] && e.wants(entry) }
	for _, found := range e.Findings.order {
		room := named < maxNamed && len(entries)+len(found.entries) <= maxFoundEntries
		if room && e.Findings.age(found.slot) <= proposableFor && slices.ContainsFunc(found.entries, fresh) {
			for _, entry := range found.entries {
				taken[entry] = true
			}
			names, entries, named = append(names, found.id[:]...), append(entries, found.entries...), named+1
			waited = max(waited, e.Now.Mono-found.came)
		}
	}
	if e.worth(slot, waited) {
		e.open(slot, names, entries)
	}
}
