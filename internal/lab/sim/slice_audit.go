package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// SliceResult is what RunSlice finds.
type SliceResult struct {
	Nodes    int    `json:"nodes"`
	Running  int    `json:"running"`
	Workload string `json:"workload"`
	Seed     uint64 `json:"seed"`
	Jurors   int    `json:"jurors"`
	// Flag is the time from when an item is popular until 95% of the honest peers that watch have listed it.
	// FlagAtTarget is that for the committee that attacks are aimed at, and FromProof for items that stand-ins prove.
	Flag         Delays `json:"flag_s"`
	FlagAtTarget Delays `json:"flag_at_target_s"`
	FromProof    Delays `json:"from_proof_s"`
	// Score and ScoreFromProof are as Flag and FromProof, but until they call it certified.
	Score          Delays `json:"score_s"`
	ScoreFromProof Delays `json:"score_from_proof_s"`
	// Miscounted is how many listed items' counts were not within 25% by the end, which is before their deadlines.
	Miscounted int `json:"miscounted"`
	Rare       int `json:"rare_items"`
	// Pathless is how many audited items no keeper could have gathered by streams alone. They are given longer.
	Pathless int `json:"pathless"`
	// Of the audited items' Reported reports, Saved had receipts, and Tallied were those of items whose tallies an honest member signed.
	Reported int `json:"reported"`
	Saved    int `json:"saved"`
	Tallied  int `json:"tallied"`
	// StaleShare is of the time of honest peers that are up and not cut off.
	StaleShare float64         `json:"stale_share"`
	Costs      map[string]Cost `json:"costs"`
	// Violations has the breaches of promises 2 to 4.
	Violations []string `json:"violations"`
}

// Delays describes some items' times, in seconds. An item that is unlisted at the end counts with its age then.
type Delays struct {
	Items    int     `json:"items"`
	Unlisted int     `json:"unlisted"`
	P50      float64 `json:"p50"`
	P99      float64 `json:"p99"`
}

// Cost is the mean over the honest peers in some role.
type Cost struct {
	ReceivedKB float64 `json:"rx_kb_s"`
	SentKB     float64 `json:"tx_kb_s"`
	Frames     float64 `json:"frames_sent_s"`
	// CPUPercent is by the price list. Expected has the time that the core's own code took here, in place of its price.
	// So that alone differs between runs and machines.
	CPUPercent float64 `json:"cpu_percent"`
	Expected   float64 `json:"expected_cpu_percent"`
	// KindsKB and Dropped are for the first of them, since its start: bytes by kind of message, and losses by queue.
	KindsKB map[string]float64 `json:"kinds_kb_s"`
	Dropped map[string]uint64  `json:"dropped,omitempty"`
}

type audit struct {
	followed, unlisted []*auditedItem
	byItem             map[evidence.Item]*auditedItem
	epochs             map[roster.ID]uint64 // the last that each peer answered with
	cutAt              time.Duration
	looks, staleLooks  int
	pathless           int
	violations         []string
}

// An auditedItem is one whose fate is recorded.
type auditedItem struct {
	item                evidence.Item
	holders, delivered  int // no holders if stand-ins prove it
	honest              int // of the holders
	reported            map[roster.ID]evidence.Report
	saved               []roster.ID
	popularAt, listedAt time.Duration
	scoredAt            time.Duration
	stranded            bool // It needs detours or resends.
}

func (a *audit) follow(item evidence.Item, holders int) *auditedItem {
	f := &auditedItem{item: item, holders: holders, reported: map[roster.ID]evidence.Report{}}
	a.followed, a.unlisted, a.byItem[item] = append(a.followed, f), append(a.unlisted, f), f
	return f
}

func (a *audit) violate(format string, args ...any) {
	if text := fmt.Sprintf(format, args...); !slices.Contains(a.violations, text) {
		a.violations = append(a.violations, text)
	}
}

// watchers returns the peers whose lists are read: the ordinary committee's and a home's, if they are honest and have caught up.
func (s *slice) watchers() []*node {
	return slices.DeleteFunc(slices.Concat(s.honest(s.ordinary), s.honest(s.homes[0])), func(n *node) bool {
		return n.process == nil || n.process.machine.Standing().Epoch == 0
	})
}

// mostHave says whether 95% of some peers have an item.
func mostHave(peers []*node, item evidence.Item, find func(*list.List, evidence.Item) (list.Entry, bool)) bool {
	lacking := 0
	for _, n := range peers {
		if _, has := find(n.process.machine.List(), item); !has {
			lacking++
		}
		if 20*lacking > len(peers) {
			return false
		}
	}
	return true
}

// watch notes which items have been listed, and checks promise 4.
func (s *slice) watch() {
	watchers := s.watchers()
	s.unlisted = slices.DeleteFunc(s.unlisted, func(f *auditedItem) bool {
		if f.scoredAt == 0 && mostHave(watchers, f.item, (*list.List).Certified) {
			f.scoredAt = s.now
		}
		if f.scoredAt != 0 && mostHave(watchers, f.item, (*list.List).Lookup) {
			f.listedAt = s.now
		}
		return f.listedAt != 0
	})
	for _, n := range s.running {
		if n.liar || n.process == nil {
			continue
		}
		standing := n.process.machine.Standing()
		stale := standing.Stale(n.process.now()) != ""
		if standing.Epoch != 0 {
			if standing.Epoch < s.epochs[n.id] {
				s.violate("promise 4: peer %d went back to epoch %d", n.id, standing.Epoch)
			}
			s.epochs[n.id] = standing.Epoch
		}
		switch {
		case n.deaf && !stale && s.now > s.cutAt+5*time.Second:
			s.violate("promise 4: peer %d is cut off, and not stale", n.id)
		case !n.deaf && stale:
			s.staleLooks++
		}
		s.looks++
	}
}

// measure returns what each role costs over some time.
func (s *slice) measure(length time.Duration) map[string]Cost {
	jurors := slices.DeleteFunc(s.honest(s.committeeOf(s.proposer.id)), func(n *node) bool { return n == s.proposer })
	roles := map[string][]*node{
		"ordinary": s.honest(s.ordinary), "target": s.honest(s.target), "carrier": s.honest(s.carrier),
		"juror": jurors, "proposer": {s.proposer},
	}
	costs := map[string]Cost{}
	add := func(sign float64) {
		for role, nodes := range roles {
			c, weight := costs[role], sign/length.Seconds()/float64(len(nodes))
			for _, n := range nodes {
				c.ReceivedKB += weight * float64(n.received) / 1000
				c.SentKB += weight * float64(n.sent) / 1000
				c.Frames += weight * float64(n.core.frames)
				c.CPUPercent += weight * n.cpuTime().Seconds() * 100
				c.Expected += weight * (n.cpuTime() + n.core.unpriced()).Seconds() * 100
			}
			costs[role] = c
		}
	}
	add(-1)
	s.Sleep(length)
	add(1)
	for role, c := range costs {
		costs[role] = c.detailed(roles[role][0].process)
	}
	return costs
}

func tenths(x float64) float64 { return math.Round(10*x) / 10 }

func (c Cost) detailed(p *process) Cost {
	c = Cost{tenths(c.ReceivedKB), tenths(c.SentKB), math.Round(c.Frames), tenths(c.CPUPercent), tenths(c.Expected), map[string]float64{}, map[string]uint64{}}
	status, seconds := p.machine.Status(p.now()), min(p.now().Mono, p.world.Now()).Seconds()
	for name, count := range status.Counters {
		if kind, found := strings.CutPrefix(name, "received_bytes_"); found && float64(count) > 100*seconds {
			c.KindsKB[kind] = tenths(float64(count) / seconds / 1000)
		}
	}
	for _, q := range status.Queues {
		if q.Dropped > 0 {
			c.Dropped[q.Name] = q.Dropped
		}
	}
	return c
}

func (s *slice) judge(costs map[string]Cost) *SliceResult {
	r := &SliceResult{Nodes: s.Nodes, Running: len(s.running), Workload: s.Workload, Seed: s.Seed, Costs: costs}
	r.Jurors, r.Pathless = len(s.juriesOf(1)[0].Jurors), s.pathless
	r.StaleShare = math.Round(1e4*float64(s.staleLooks)/float64(s.looks)) / 1e4
	delays, asking := map[*Delays][]float64{}, 0
	note := func(group *Delays, from, to time.Duration) {
		if to == 0 {
			to = s.now
			group.Unlisted++
		}
		delays[group] = append(delays[group], max(0, to-from).Seconds())
	}
	for i, f := range s.followed {
		group := &r.FromProof
		if f.holders > 0 {
			group = &r.Flag
			if s.rules.Assign(f.item).Home == s.target {
				group = &r.FlagAtTarget
			}
			s.judgeCount(f, r)
			asking++
			s.Go(func() {
				s.judgeTally(f, s.watchers()[i%len(s.watchers())], r)
				asking--
			})
		}
		if f.popularAt == 0 {
			continue
		}
		note(group, f.popularAt, f.listedAt)
		switch group {
		case &r.Flag:
			note(&r.Score, f.popularAt, f.scoredAt)
		case &r.FromProof:
			note(&r.ScoreFromProof, f.popularAt, f.scoredAt)
		}
	}
	for group, times := range delays {
		slices.Sort(times)
		group.Items, group.P50, group.P99 = len(times), tenths(times[len(times)/2]), tenths(times[len(times)*99/100])
	}
	for asking > 0 && s.Sleep(time.Second) {
	}
	r.Violations = s.violations
	return r
}

// owed reports whether promise 1 is yet to be kept for an item.
func (s *slice) owed(f *auditedItem) bool {
	return f.popularAt != 0 && (f.listedAt == 0 || f.holders > 0 && s.miscounted(f))
}

// miscounted has the bounds of package check. Liars who hold an item need not report it, so they widen the upper one alone.
func (s *slice) miscounted(f *auditedItem) bool {
	entry, listed := s.watchers()[0].process.machine.List().Lookup(f.item)
	count := float64(entry.Count)
	return listed && (count < 0.75*float64(f.honest) || count > 1.25*float64(f.holders))
}

// judgeCount checks promise 2 at every honest peer that runs, and the count at one.
func (s *slice) judgeCount(f *auditedItem, r *SliceResult) {
	if f.popularAt != 0 {
		if s.miscounted(f) {
			r.Miscounted++
		}
		return
	}
	r.Rare++
	for _, n := range s.running {
		if _, listed := n.process.machine.List().Certified(f.item); listed && !n.liar {
			s.violate("promise 2: %v is listed with %d holders", f.item, f.holders)
		}
	}
}

// judgeTally checks promise 3 more loosely than package check: a tally that an honest member has signed has every saved
// report, and counts none twice. One that fails, or that none has signed, only lowers Tallied.
func (s *slice) judgeTally(f *auditedItem, asker *node, r *SliceResult) {
	r.Reported, r.Saved = r.Reported+len(f.reported), r.Saved+len(f.saved)
	// It asks about the last epoch in which none of the reports has expired.
	epoch := s.epoch()
	for _, report := range f.reported {
		epoch = min(epoch, s.rules.EpochOf(report)+s.rules.Reach())
	}
	saved := slices.DeleteFunc(slices.Clone(f.saved), func(id roster.ID) bool { return s.rules.EpochOf(f.reported[id]) > epoch })
	tally, err := asker.Tally(named(f.item), epoch)
	if err != nil {
		return
	}
	honest := 0
	for _, t := range tally.Tallies {
		if s.nodes[t.Member].liar {
			continue
		}
		if honest++; t.Count > len(f.reported) {
			s.violate("promise 3: %v has %d reports, and peer %d counts %d", f.item, len(f.reported), t.Member, t.Count)
		}
	}
	for i, id := range tally.Holders {
		if _, reported := f.reported[roster.ID(id)]; !reported || slices.Contains(tally.Holders[:i], id) {
			s.violate("promise 3: the tally of %v names peer %d twice, or for no report", f.item, id)
		}
	}
	if honest == 0 {
		return
	}
	r.Tallied += len(saved)
	sound := 2*honest > len(tally.Tallies) && tally.Count != nil
	if sound && (*tally.Count < len(saved) || *tally.Count > len(f.reported)) {
		s.violate("promise 3: %v has %d reports, %d of them saved, and a tally of %d", f.item, len(f.reported), len(saved), *tally.Count)
	}
	missing := slices.DeleteFunc(saved, func(id roster.ID) bool { return slices.Contains(tally.Holders, uint32(id)) })
	// An answer cannot hold all of a hot item's reports.
	if len(missing) > 0 && len(f.reported) <= params.MaxAnswerReports {
		s.violate("promise 3: the tally of %v lacks %d saved reports", f.item, len(missing))
	}
}
