package history

import (
	"errors"
	"fmt"
	"slices"
)

// History is a whole record, in memory. A file is a series of these, each
// holding what was added since the one before.
type History struct {
	Header  Header
	Watched Time // when the watch ended and the audit began; 0 if the run was cut short

	Items   []Item
	Entries []Entry

	Offers   []Offer
	Attacks  []Attack
	Faults   []Fault
	Versions []Version
	Troubles []Trouble
	Answers  []Answer
	Posts    []Post
	Lists    []List
	Lookups  []Lookup
	Statuses []Status
	Usages   []Usage
	Efforts  []Effort
	Reports  []Report
	Tallies  []Tally
	Audits   []Audit

	// Certified has the answers of /v1/certified that gave any item. Their entries have no count.
	Certified []List

	// Timings has what the honest peers' stopwatches recorded, if the run was timed. No promise is judged by those.
	Timings []Timing

	Losses []Loss
}

// concat joins parts that share their ids, under the first's header. It consumes them.
func concat(parts []*History) *History {
	h := &History{Header: parts[0].Header}
	for _, part := range parts {
		h.Watched = max(h.Watched, part.Watched)
	}
	h.Items = gather(parts, func(p *History) *[]Item { return &p.Items })
	h.Entries = gather(parts, func(p *History) *[]Entry { return &p.Entries })
	h.Offers = gather(parts, func(p *History) *[]Offer { return &p.Offers })
	h.Attacks = gather(parts, func(p *History) *[]Attack { return &p.Attacks })
	h.Faults = gather(parts, func(p *History) *[]Fault { return &p.Faults })
	h.Versions = gather(parts, func(p *History) *[]Version { return &p.Versions })
	h.Troubles = gather(parts, func(p *History) *[]Trouble { return &p.Troubles })
	h.Answers = gather(parts, func(p *History) *[]Answer { return &p.Answers })
	h.Posts = gather(parts, func(p *History) *[]Post { return &p.Posts })
	h.Lists = gather(parts, func(p *History) *[]List { return &p.Lists })
	h.Certified = gather(parts, func(p *History) *[]List { return &p.Certified })
	h.Lookups = gather(parts, func(p *History) *[]Lookup { return &p.Lookups })
	h.Statuses = gather(parts, func(p *History) *[]Status { return &p.Statuses })
	h.Usages = gather(parts, func(p *History) *[]Usage { return &p.Usages })
	h.Efforts = gather(parts, func(p *History) *[]Effort { return &p.Efforts })
	h.Reports = gather(parts, func(p *History) *[]Report { return &p.Reports })
	h.Tallies = gather(parts, func(p *History) *[]Tally { return &p.Tallies })
	h.Audits = gather(parts, func(p *History) *[]Audit { return &p.Audits })
	h.Timings = gather(parts, func(p *History) *[]Timing { return &p.Timings })
	return h
}

// gather moves one kind of record out of the parts, copying each only once: there may be gigabytes.
func gather[R any](parts []*History, kind func(*History) *[]R) []R {
	all := make([][]R, len(parts))
	for i, part := range parts {
		all[i], *kind(part) = *kind(part), nil
	}
	return slices.Concat(all...)
}

// EachAnswer visits every recorded request, of whatever kind, in no order.
func (h *History) EachAnswer(visit func(*Answer)) {
	eachAnswer(h.Answers, visit)
	eachAnswer(h.Posts, visit)
	eachAnswer(h.Lists, visit)
	eachAnswer(h.Certified, visit)
	eachAnswer(h.Lookups, visit)
	eachAnswer(h.Statuses, visit)
	eachAnswer(h.Reports, visit)
	eachAnswer(h.Tallies, visit)
	for i := range h.Audits {
		eachAnswer(h.Audits[i].Tallies, visit)
	}
}

func (a *Answer) answer() *Answer { return a }

func eachAnswer[R any, P interface {
	*R
	answer() *Answer
}](records []R, visit func(*Answer)) {
	for i := range records {
		visit(P(&records[i]).answer())
	}
}

// eachItem visits every ItemID outside Entries.
func (h *History) eachItem(visit func(*ItemID)) {
	for i := range h.Offers {
		visit(&h.Offers[i].Item)
	}
	for _, p := range h.Posts {
		for i := range p.Accepted {
			visit(&p.Accepted[i])
		}
		for i := range p.Others {
			visit(&p.Others[i])
		}
	}
	for i := range h.Lookups {
		visit(&h.Lookups[i].Entry.Item)
	}
	for i := range h.Reports {
		visit(&h.Reports[i].Item)
	}
	for i := range h.Tallies {
		visit(&h.Tallies[i].Item)
	}
	for i := range h.Audits {
		a := &h.Audits[i]
		visit(&a.Report.Item)
		for j := range a.Tallies {
			visit(&a.Tallies[j].Item)
		}
	}
}

// Merge joins the histories of one run's machines. It consumes them.
func Merge(parts ...*History) (*History, error) {
	if len(parts) == 0 {
		return nil, errors.New("no history to merge")
	}
	if len(parts) == 1 {
		return parts[0], nil
	}
	head := parts[0].Header
	r, items := NewRecorder(head), 0
	for _, part := range parts {
		items += len(part.Items)
	}
	r.items, r.kept.Items = make(map[Item]ItemID, items), make([]Item, 0, items)
	for i, part := range parts {
		if part.Header.Network != head.Network || !part.Header.Zero.Equal(head.Zero) {
			return nil, fmt.Errorf("history %d is of another run than history 1: give only one run's histories", i+1)
		}
		part.renumber(r)
		r.kept.Faults, part.Faults = append(r.kept.Faults, joinFaults(r.kept.Faults, part.Faults)...), nil
	}
	return concat(append([]*History{r.History()}, parts...)), nil
}

// joinFaults widens each partition or heal in known by another machine's record
// of it, and returns that machine's other faults.
func joinFaults(known, faults []Fault) []Fault {
	return slices.DeleteFunc(faults, func(f Fault) bool {
		i := slices.IndexFunc(known, func(k Fault) bool {
			return len(f.Peers) == 0 && k.Kind == f.Kind && slices.EqualFunc(k.Sides, f.Sides, slices.Equal)
		})
		if i < 0 {
			return false
		}
		known[i].Began, known[i].Done = min(known[i].Began, f.Began), max(known[i].Done, f.Done)
		known = known[i+1:]
		return true
	})
}

// renumber replaces h's own ids and tables by r's.
func (h *History) renumber(r *Recorder) {
	items := make([]ItemID, len(h.Items))
	for i, item := range h.Items {
		items[i] = r.Item(item.Scheme, item.Fingerprint)
	}
	entries := make([]EntryID, len(h.Entries))
	for i, e := range h.Entries {
		item := h.Items[e.Item]
		entries[i] = r.entry(Listed{item.Fingerprint, item.Scheme, e.Count, e.CountedIn - e.LateBy, e.LateBy, e.Reported})
	}
	h.eachItem(func(id *ItemID) { *id = items[*id] })
	for _, l := range slices.Concat(h.Lists, h.Certified) {
		for i, id := range l.Entries {
			l.Entries[i] = entries[id]
		}
	}
	h.Items, h.Entries = nil, nil
}

// Validate reports a header that describes no network, or a record that names
// a peer, item or entry that does not exist. What nodes said is not judged.
func (h *History) Validate() error {
	head := h.Header
	if head.Nodes < 1 || len(head.Keys) != head.Nodes || head.Epoch <= 0 || head.Hold < 1 {
		return fmt.Errorf("the header has %d nodes, %d keys, epochs of %v and hold %d", head.Nodes, len(head.Keys), head.Epoch, head.Hold)
	}
	if s := head.Sampling; s != nil && (s.RatePPM < 1 || s.Need < 1 || s.Sample < s.Need || len(s.KeySeeds) != head.Nodes) {
		return fmt.Errorf("the header has a rate of %d ppm, need %d, sample %d and %d key seeds", s.RatePPM, s.Need, s.Sample, len(s.KeySeeds))
	}
	err, peers := h.validateVersions(), h.Peers()
	within := func(what string, id, limit int) {
		if id < 0 || id >= limit {
			err = fmt.Errorf("a record names %s %d, of %d", what, id, limit)
		}
	}
	h.eachPeer(func(p int) { within("peer", p, peers) })
	h.eachItem(func(id *ItemID) { within("item", int(*id), len(h.Items)) })
	for _, e := range h.Entries {
		within("item", int(e.Item), len(h.Items))
	}
	for _, l := range slices.Concat(h.Lists, h.Certified) {
		if len(l.Entries) > 0 {
			within("entry", int(slices.Max(l.Entries)), len(h.Entries))
		}
	}
	return err
}

// eachPeer visits every peer number that the recorder itself wrote.
func (h *History) eachPeer(visit func(int)) {
	all := func(groups ...[]int) {
		for _, group := range groups {
			for _, p := range group {
				visit(p)
			}
		}
	}
	all(h.Header.Liars)
	h.EachAnswer(func(a *Answer) { visit(a.Peer) })
	for _, o := range h.Offers {
		all(o.To)
	}
	for _, a := range h.Attacks {
		all(a.By, a.Victims)
	}
	for _, f := range h.Faults {
		all(f.Peers)
		all(f.Sides...)
	}
	for _, v := range h.Versions {
		all(v.Leave)
	}
	for _, t := range h.Troubles {
		all(t.Peers)
	}
	for _, u := range h.Usages {
		visit(u.Peer)
	}
	for _, t := range h.Timings {
		visit(t.Peer)
	}
	for _, a := range h.Audits {
		visit(a.Report.Peer)
	}
}
