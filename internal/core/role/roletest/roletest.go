// Package roletest is what the roles' transcripts share: a seat, a clock, a disk and a list.
//
// The network has 200 peers in 11 committees of 18 or 19, and a jury of 9 of those. A listing
// takes 4 reports. An epoch is a minute, and a transcript begins at the start of epoch 5.
// Items are numbered. These verbs are in every role's transcripts:
//
//	tick               one tick passes
//	await [WORD]       ticks pass until the role does something, or something with that word in it
//	wait 10s           ticks pass for so long; whatever the role does is shown once
//	epoch 7            the clocks jump to the start of an epoch
//	congest            the peer is pressed from now on
//	disconnect         most neighbours fall silent, until connect
//	sync               the disk is synced; or in two steps, start-sync and end-sync
//	crash              the role starts again from what was synced
//	refuse             the disk takes nothing, until accept
//	rot                every byte on the disk changes
//	listed 1 count=4   the list gains an entry, of this epoch or of epoch=N
//
// Transcripts show no times, so they hold when a timer is tuned.
package roletest

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/core/route"
	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/transcript"
	"tallyfold.org/tallyfold/internal/wire"
)

// FirstEpoch is when a transcript begins.
const FirstEpoch = 5

// Network has sizes of its own, so that transcripts do not follow the defaults.
var Network = rulestest.New(200, func(s *roster.Sizes) {
	s.CommitteeSize, s.Hops, s.Paths, s.JurySize, s.Juries, s.Need, s.Sample = 17, 1, 12, 160, 1, 4, 200
})

// Role is the role that is being tested. One that has a disk also has methods Replay and perhaps Synced.
type Role interface {
	// Start makes the role afresh.
	Start()
	// Tick describes what the role does in a tick.
	Tick() []string
}

// Stage is all that a role is given.
type Stage struct {
	Seat   role.Seat
	Now    role.Moment
	Log    rulestest.Log
	Disk   *store.Disk
	List   *list.List
	Random *rand.Rand

	role     Role
	lastSync time.Duration
}

// Begin seats a peer, starts its role, and returns the role's own verbs with the shared ones.
func (s *Stage) Begin(self roster.ID, r Role, own transcript.Verbs) transcript.Verbs {
	s.Seat = role.Seat{Rules: Network.Version, Router: route.NewRouter(Network.Layout, self), Self: self, Key: Network.Key(self)}
	s.Now = role.Moment{
		Time:  clock.Time{Wall: Network.Genesis.StartOf(FirstEpoch), Mono: time.Second},
		Epoch: FirstEpoch, Connected: true, RoundTrip: 2 * params.Tick,
	}
	s.List, s.Random, s.role = list.New(), rand.New(rand.NewPCG(1, 2)), r
	s.crash()

	own["tick"] = func(c *transcript.Command) { show(c, s.tick()) }
	own["await"], own["wait"] = s.await, s.wait
	own["epoch"] = func(c *transcript.Command) {
		s.pass(Network.Genesis.StartOf(uint64(c.Int("1", 0))).Sub(s.Now.Wall))
	}
	own["connect"] = func(*transcript.Command) { s.Now.Connected = true }
	own["disconnect"] = func(*transcript.Command) { s.Now.Connected = false }
	own["congest"] = func(*transcript.Command) { s.Now.Pressed = true }
	own["sync"] = func(*transcript.Command) { s.startSync(); s.endSync() }
	own["start-sync"] = func(*transcript.Command) { s.startSync() }
	own["end-sync"] = func(*transcript.Command) { s.endSync() }
	own["crash"] = func(*transcript.Command) { s.crash() }
	own["refuse"] = func(*transcript.Command) { s.Log.Err = errors.New("the disk is far behind") }
	own["accept"] = func(*transcript.Command) { s.Log.Err = nil }
	own["rot"] = func(*transcript.Command) { s.Log.Rot() }
	own["listed"] = func(c *transcript.Command) { s.List.Add(s.Entries(c)...) }
	return own
}

// Epoch returns a command's epoch=N, or the current epoch.
func (s *Stage) Epoch(c *transcript.Command) uint64 { return uint64(c.Int("epoch", int(s.Now.Epoch))) }

// Entries returns those that a command names: items, and count=N if not 4, and epoch=N.
func (s *Stage) Entries(c *transcript.Command) (entries []rules.Entry) {
	for _, n := range c.Ints("1") {
		entries = append(entries, rules.Entry{Item: Item(n), Count: c.Int("count", 4), CountedIn: s.Epoch(c)})
	}
	return entries
}

func (s *Stage) startSync() {
	s.lastSync += params.SyncGap
	if s.Disk.StartSync(s.lastSync) {
		s.Log.Sync()
	}
}

func (s *Stage) endSync() {
	s.Disk.EndSync(nil)
	if r, has := s.role.(interface{ Synced() }); has {
		r.Synced()
	}
}

// crash starts the role again from what was synced.
func (s *Stage) crash() {
	s.Log.Crash()
	s.Disk = store.New(&s.Log)
	s.role.Start()
	if r, has := s.role.(interface{ Replay(wire.Message, store.Ref) }); has {
		_ = s.Disk.Replay(r.Replay) // A log in memory does not fail.
	}
}

func (s *Stage) pass(d time.Duration) {
	s.Now.Time = s.Now.Add(d)
	s.Now.Epoch = Network.Genesis.EpochAt(s.Now.Wall)
}

func (s *Stage) tick() []string {
	s.pass(params.Tick)
	return s.role.Tick()
}

func (s *Stage) await(c *transcript.Command) {
	var done []string
	awaited := func(line string) bool { return strings.Contains(line, c.Word("1")) }
	for end := s.Now.Mono + 4*rulestest.Epoch; s.Now.Mono < end; {
		if done = append(done, s.tick()...); slices.ContainsFunc(done, awaited) {
			show(c, done)
			return
		}
	}
	c.Fatalf("it did not happen in four epochs; the role did this: %q", done)
}

func (s *Stage) wait(c *transcript.Command) {
	var done []string
	for end := s.Now.Mono + c.Duration("1", 0); s.Now.Mono < end; {
		done = append(done, s.tick()...)
	}
	show(c, done)
}

func show(c *transcript.Command, lines []string) {
	for i, line := range lines {
		if !slices.Contains(lines[:i], line) {
			c.Printf("%s", line)
		}
	}
	if len(lines) == 0 {
		c.Printf("nothing")
	}
}

// Home is the committee that counts every item under 100. For the items from 100 on it is the first fallback.
const Home = 1

// Item returns the item with a number.
func Item(number int) evidence.Item {
	for i := number * perNumber; ; i++ {
		item := rulestest.Item(i)
		if Network.Assign(item).Committee(min(1, number/100)) == Home {
			return item
		}
	}
}

// perNumber is so many items that one of them has the right committee.
const perNumber = 1000

// Number is the inverse of Item.
func Number(item evidence.Item) int { return rulestest.Number(item) / perNumber }

// Reports returns those of an item, dated in an epoch, by the holders in a command's holders=LIST.
func Reports(c *transcript.Command, item evidence.Item, epoch uint64) (reports []evidence.Report) {
	for _, holder := range c.Ints("holders") {
		reports = append(reports, Network.Report(item, roster.ID(holder), epoch))
	}
	return reports
}

// Describe lists the items and the holders of some reports.
func Describe(reports []evidence.Report) string {
	var items []int
	var holders []roster.ID
	for _, r := range reports {
		items, holders = append(items, Number(r.Item)), append(holders, r.Holder)
	}
	return "item " + transcript.List(items) + ", holders " + transcript.List(holders)
}

// Groups gathers numbers under headings, so that many like messages make one line. The zero value is empty.
type Groups struct {
	headings []string
	numbers  map[string][]int
}

// Add puts a number under a heading.
func (g *Groups) Add(heading string, number int) {
	if g.numbers == nil {
		g.numbers = map[string][]int{}
	}
	if g.numbers[heading] == nil {
		g.headings = append(g.headings, heading)
	}
	g.numbers[heading] = append(g.numbers[heading], number)
}

// Lines returns each heading, in the order of their coming, followed by a description of its numbers.
func (g *Groups) Lines(describe func([]int) string) (lines []string) {
	for _, heading := range g.headings {
		lines = append(lines, heading+" "+describe(g.numbers[heading]))
	}
	return lines
}

// Book is that of a juror whose peer has caught up, and has no updates.
type Book struct{}

// Stores is true.
func (Book) Stores() bool { return true }

// CaughtUp is true.
func (Book) CaughtUp() bool { return true }
