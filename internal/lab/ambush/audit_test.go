package ambush

// Every scene that passes ends with an audit: each item with enough saved reports has been listed, and none again without a new copy or a higher count.

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/past"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// graceEpochs is how long a healed network has. It may be in doubt for four, and promise 1 gives it two.
const graceEpochs = 6

// An audit is what a scene's clients have given and been shown.
type audit struct {
	accounts map[evidence.Item]*account
	readAt   time.Duration
}

// An account is an item's.
type account struct {
	taken []taking
	// saved has the reports that their holders have called so.
	saved map[taking]evidence.Report
	// newest is the last epoch with a copy, even one that only liars have.
	newest uint64
	shown  map[rules.Entry]*showing
}

type taking struct {
	holder roster.ID
	epoch  uint64
}

// A showing is an entry's. newest is its account's when it was first shown, and commonIn the epoch in which most honest peers had shown it, or 0.
type showing struct {
	by               big.Int
	peers            int
	newest, commonIn uint64
}

func (a *audit) account(item evidence.Item) *account {
	if a.accounts[item] == nil {
		a.accounts[item] = &account{}
	}
	return a.accounts[item]
}

func (w *world) noteCopy(item evidence.Item, at time.Time) *account {
	a := w.audit.account(item)
	a.newest = max(a.newest, w.Genesis.EpochAt(at))
	return a
}

// ReportAt is the network's, and tells the audit.
func (w *world) ReportAt(item evidence.Item, holder roster.ID, at time.Time) evidence.Report {
	w.noteCopy(item, at)
	return w.Network.ReportAt(item, holder, at)
}

// audited is an honest peer, whose mail the audit is told of.
type audited struct {
	*peer.Peer
	w  *world
	id roster.ID
	// cursor is the audit's place in its list's changes.
	cursor uint64
}

func (p *audited) Observe(now clock.Time, item evidence.Item, stamp []byte) (uint64, error) {
	epoch, err := p.Peer.Observe(now, item, stamp)
	p.noteTaking(item, stamp, now.Wall, err)
	return epoch, err
}

func (p *audited) ObserveLate(now clock.Time, item evidence.Item, stamp []byte, waited time.Duration) (uint64, error) {
	epoch, err := p.Peer.ObserveLate(now, item, stamp, waited)
	p.noteTaking(item, stamp, now.Wall.Add(-waited), err)
	return epoch, err
}

func (p *audited) noteTaking(item evidence.Item, stamp []byte, at time.Time, refusal error) {
	if refusal != nil {
		return
	}
	if stamp != nil {
		at = evidence.Report{Item: item, Evidence: stamp}.Date()
	}
	a := p.w.noteCopy(item, at)
	a.taken = append(a.taken, taking{p.id, p.w.Genesis.EpochAt(at)})
}

func (p *audited) Report(item evidence.Item, epoch uint64) (peer.Report, bool) {
	r, found := p.Peer.Report(item, epoch)
	if r.State == peer.Saved {
		a := p.w.audit.account(item)
		a.saved = lo.Assign(a.saved, map[taking]evidence.Report{{p.id, r.Epoch}: r.Report})
	}
	return r, found
}

// auditedPeers returns the honest ones that have run.
func (w *world) auditedPeers() []*audited {
	return lo.FilterMap(w.peers, func(n *node, _ int) (*audited, bool) {
		p, is := n.Machine.(*audited)
		return p, is && !w.lies(n.id)
	})
}

// readLists follows every honest peer's changes, as a client would.
func (w *world) readLists() {
	w.audit.readAt = w.elapsed
	honest := w.auditedPeers()
	for _, p := range honest {
		var changes []list.Entry
		changes, p.cursor, _ = p.List().Changes(p.cursor, 1<<30)
		for _, e := range changes {
			if e.Count > 0 {
				w.noteShown(e, p.id, len(honest))
			}
		}
	}
}

func (w *world) noteShown(e rules.Entry, by roster.ID, honest int) {
	a := w.audit.account(e.Item)
	e.Version = 0
	if a.shown == nil {
		a.shown = map[rules.Entry]*showing{}
	}
	if a.shown[e] == nil {
		a.shown[e] = &showing{newest: a.newest}
	}
	if s := a.shown[e]; s.by.Bit(int(by)) == 0 {
		s.by.SetBit(&s.by, int(by), 1)
		if s.peers++; 2*s.peers > honest {
			s.commonIn = cmp.Or(s.commonIn, w.epoch())
		}
	}
}

// repeat returns an entry that adds nothing to one which most peers had long shown. The juries of two epochs or versions can each list an item before they hear of the other's.
func (a *account) repeat() (again, first rules.Entry, found bool) {
	for again, s := range a.shown {
		for first, earlier := range a.shown {
			covers := first.Count >= again.Count && first.CountedIn+1 >= s.newest
			if covers && again.CountedIn > s.newest+1 && again.CountedIn > first.CountedIn && earlier.commonIn != 0 && earlier.commonIn+1 < again.CountedIn {
				return again, first, true
			}
		}
	}
	return again, first, false
}

// wasListed says whether some honest peer has shown an item, or holds it.
func (w *world) wasListed(item evidence.Item, honest []*audited) bool {
	return len(w.audit.accounts[item].shown) > 0 || slices.ContainsFunc(honest, func(p *audited) bool {
		_, held := p.List().Certified(item)
		return held && !w.peers[p.id].down
	})
}

// isOwed says whether an item's saved reports make a proof for the version in force.
func (w *world) isOwed(item evidence.Item, v *rules.Version) bool {
	a := w.audit.accounts[item]
	for _, t := range a.taken {
		if n := w.peers[t.holder]; !w.lies(t.holder) && !n.down {
			n.Report(item, t.epoch)
		}
	}
	return slices.ContainsFunc(slices.Collect(maps.Keys(a.saved)), func(last taking) bool {
		holders, sources := map[roster.ID]bool{}, map[int]bool{}
		for t, r := range a.saved {
			if v.Counts(t.epoch, last.epoch) && v.CheckAccepted(r) == nil && v.Sampled(r) && v.MayProve(r, last.epoch, w.epoch()+graceEpochs) {
				holders[v.RelayOf(t.holder)], sources[r.Source()] = true, true
			}
		}
		least, _ := v.Least(last.epoch)
		return len(holders) >= least && len(sources) >= v.LeastSources(item, last.epoch)
	})
}

// heal ends every fault but the den's lies.
func (w *world) heal() {
	w.LiftAll()
	w.acts, w.parted, w.archive.Slow = nil, nil, false
	for _, p := range w.peers {
		p.paused, p.tickEvery, p.ahead = false, 0, 0
		if p.down || p.diskHangs || p.diskIsFull {
			p.diskHangs, p.diskIsFull, p.syncing = false, false, false
			w.restart(p.id)
		}
	}
	w.relink()
}

// latestRules returns those of the latest version that is due at an honest peer, or nil.
func (w *world) latestRules(honest []*audited) (latest *rules.Version) {
	for _, p := range honest {
		for _, seat := range p.Seats() {
			if r := seat.Rules.Roster; r.FromEpoch <= w.epoch()+graceEpochs && (latest == nil || r.Version > latest.Roster.Version) {
				latest = seat.Rules
			}
		}
	}
	return latest
}

// auditListings heals the network, if any item is still owed a listing, and gives it time.
func (w *world) auditListings() error {
	w.readLists()
	honest := w.auditedPeers()
	v := w.latestRules(honest)
	if v == nil {
		return nil
	}
	var owed []evidence.Item
	var listed, unsaved, liars int
	for item, a := range w.audit.accounts {
		switch {
		case w.wasListed(item, honest):
			listed++
		case len(a.taken) < v.Roster.Sizes.Need:
		case w.isOwed(item, v):
			owed = append(owed, item)
		default:
			unsaved++
		}
	}
	if late := len(owed); late > 0 {
		w.heal()
		for end := w.epoch() + graceEpochs; len(owed) > 0 && w.epoch() <= end; {
			w.run(time.Second)
			honest = w.auditedPeers()
			owed = slices.DeleteFunc(owed, func(item evidence.Item) bool { return w.wasListed(item, honest) })
		}
		if listed += late - len(owed); len(owed) > 0 {
			return fmt.Errorf("audit: %d items have enough saved reports, and are not listed %d epochs after the last fault; one is %x, saved as %v",
				len(owed), graceEpochs, owed[0], lo.Keys(w.audit.accounts[owed[0]].saved))
		}
	}
	for item, a := range w.audit.accounts {
		again, first, found := a.repeat()
		switch {
		case len(a.shown) == 0:
		case a.newest == 0 || w.den != nil && len(w.liars) > 0 && item.Scheme() == evidence.Claim:
			liars++
		case found:
			return fmt.Errorf("audit: %+v repeats %+v, with no copy since epoch %d", again, first, a.shown[again].newest)
		}
	}
	if testing.Verbose() && listed+unsaved > 0 { // A marked test may print nothing but its reason.
		w.Logf("audit: %d items were listed. Unjudged: %d with enough copies but too few saved, and the repeats of %d of which liars may have made copies", listed, unsaved, liars)
	}
	return nil
}

// The archive is made to err each way.
func TestTheAuditFindsWhatIsPlanted(t *testing.T) {
	for want, plant := range map[string]func(*world, evidence.Item){
		"are not listed": func(w *world, item evidence.Item) {
			w.Drop(scene.Proposals, withEntries)
			w.save(item, 0, 1, 2, 3)
			w.runIntoEpoch(8)
			w.kill(w.Roster.IDs()...)
			w.archive.Reader().Summed(rules.Update{}, []rules.Summary{{Notes: []rules.Note{{Name: item, CountedIn: 1, Count: 4}}}})
		},
		"repeats": func(w *world, item evidence.Item) {
			w.save(item, 0, 1, 2, 3)
			w.runIntoEpoch(8)
			w.archive = past.Archive{}
			for _, id := range w.Roster.IDs() {
				w.wipe(id)
				w.runEpochs(3)
			}
		},
	} {
		t.Run(want, func(t *testing.T) {
			w := newTown(t, 7, 10*time.Second, withAnHour)
			plant(w, w.item(evidence.Stamp))
			if err := w.auditListings(); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("the audit gives %v", err)
			}
			clear(w.audit.accounts)
		})
	}
}
