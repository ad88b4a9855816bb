package scene

import (
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// Traffic is the rules of one scene. A message meets them in the order in which they were made, until one stops it.
// A rule takes the messages that all of its matchers pick.
type Traffic struct {
	arrive func(from, to roster.ID, m wire.Message)
	now    func() time.Duration
	rules  []*Rule
}

// NewTraffic takes the driver's clock, and its way to hand over a message that was kept back.
func NewTraffic(now func() time.Duration, arrive func(from, to roster.ID, m wire.Message)) *Traffic {
	return &Traffic{now: now, arrive: arrive}
}

// A Rule is one thing that happens to some messages.
type Rule struct {
	// Count is how many it has taken, and Bytes the size of their bodies. A test may reset them.
	Count, Bytes int

	traffic  *Traffic
	madeAt   string
	matchers []Matcher
	fate     fate
	delay    time.Duration
	do       func(from, to roster.ID, m wire.Message)
	kept     []kept

	lifted, excused bool
}

type fate int

const (
	passed fate = iota
	dropped
	held
	delayed
)

type kept struct {
	from, to roster.ID
	message  wire.Message
	since    time.Duration
}

// Watch lets messages pass, and counts them.
func (t *Traffic) Watch(all ...Matcher) *Rule { return t.add(passed, all) }

// Drop loses messages.
func (t *Traffic) Drop(all ...Matcher) *Rule { return t.add(dropped, all) }

// Hold keeps messages back until the rule's Release.
func (t *Traffic) Hold(all ...Matcher) *Rule { return t.add(held, all) }

// Delay makes messages late.
func (t *Traffic) Delay(by time.Duration, all ...Matcher) *Rule {
	r := t.add(delayed, all)
	r.delay = by
	return r
}

// Tap is for what the other rules cannot say. It shows every message to a function, which says whether it goes on.
func (t *Traffic) Tap(passes If) *Rule { return t.add(dropped, []Matcher{Not(passes)}).MayBeIdle() }

func (t *Traffic) add(f fate, all []Matcher) *Rule {
	_, file, line, _ := runtime.Caller(2)
	r := &Rule{traffic: t, madeAt: fmt.Sprintf("%s:%d", filepath.Base(file), line), matchers: all, fate: f}
	t.rules = append(t.rules, r)
	return r
}

// LiftAll ends every rule.
func (t *Traffic) LiftAll() {
	for _, r := range t.rules {
		r.Lift()
	}
}

// Do shows each message that the rule takes to a function.
func (r *Rule) Do(do func(from, to roster.ID, m wire.Message)) *Rule {
	r.do = do
	return r
}

// MayBeIdle says that the scene is sound even if the rule takes no message.
func (r *Rule) MayBeIdle() *Rule {
	r.excused = true
	return r
}

// Lift ends the rule. What it has kept back stays so.
func (r *Rule) Lift() { r.lifted = true }

// Release lets all that the rule has kept back arrive, in order.
func (r *Rule) Release() { r.release(r.traffic.now()) }

func (r *Rule) release(keptBy time.Duration) {
	for ; len(r.kept) > 0 && r.kept[0].since <= keptBy; r.kept = r.kept[1:] {
		r.traffic.arrive(r.kept[0].from, r.kept[0].to, r.kept[0].message)
	}
}

func (r *Rule) takes(from, to roster.ID, m wire.Message) bool {
	return !r.lifted && !slices.ContainsFunc(r.matchers, func(x Matcher) bool { return !x.Matches(from, to, m) })
}

// Passes is for the driver. It shows a message to the rules, and says whether it arrives now.
func (t *Traffic) Passes(from, to roster.ID, m wire.Message) bool {
	PurposeOf(m) // A kind without one is fatal in every scene.
	for _, r := range t.rules {
		if !r.takes(from, to, m) {
			continue
		}
		r.Count, r.Bytes, r.excused = r.Count+1, r.Bytes+len(m.Body), true
		if r.do != nil {
			r.do(from, to, m)
		}
		if r.fate == held || r.fate == delayed {
			m.Body = slices.Clone(m.Body)
			r.kept = append(r.kept, kept{from, to, m, t.now()})
		}
		if r.fate != passed {
			return false
		}
	}
	return true
}

// Tick is for the driver. It lets the delayed messages that are due arrive.
func (t *Traffic) Tick() {
	for _, r := range t.rules {
		if r.fate == delayed {
			r.release(t.now() - r.delay)
		}
	}
}

// Idle is for the driver. It returns where each rule was made that should have taken a message, and has not.
func (t *Traffic) Idle() (places []string) {
	for _, r := range t.rules {
		if !r.excused {
			places = append(places, r.madeAt)
		}
	}
	return places
}
