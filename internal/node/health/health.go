// Package health says what a node's status means: why the node is stale, and what may soon stop it or its network.
//
// A node's neighbours are drawn at random, so what is true of them is about true of the whole roster.
// The package does no I/O. The status page, `status` and `doctor` all show its findings.
package health

import (
	"fmt"
	"slices"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Facts is what a node knows at one moment.
type Facts struct {
	Status  client.Status
	Now     time.Time
	Genesis *genesis.Genesis
	// InForce is the roster version that governs the clock's epoch. Latest may be a later one.
	InForce, Latest *roster.Roster
	// OldestProtocol is the lowest version that this program speaks.
	OldestProtocol int
	// Syncing is how long the disk has been taking over the sync that is under way.
	Syncing time.Duration
	// ClockIsWrong says that Now is far from most neighbours' clocks.
	ClockIsWrong bool
	// UpdateAge is how long ago the newest update came, or 0 if none has.
	UpdateAge time.Duration
	// Doubt is why a part of the list is in doubt, if that is all that makes the node stale.
	Doubt string
	// Pyzor says that the Pyzor port is open.
	Pyzor bool
	// Backlog is how many of the ports' sightings wait on disk. Dropping says that one has been dropped within WarnOfDrops.
	Backlog  int
	Dropping bool
	// MailRefused is why no key of the latest message was reported.
	MailRefused error
	// PastUnreadable says that a file of past listings cannot be read, and PastUnfetched that a long fetch has yet to bring some.
	PastUnreadable bool
	PastUnfetched  bool
	// PastAwaits has the members that the fetch cannot reach, and PastUnsaved is why past listings cannot be written.
	PastAwaits  []roster.ID
	PastUnsaved error
	// Awaited has the silent mates of a member that is catching up.
	Awaited []roster.ID
	// Inheriting says that it is catching up until a roster version's hand-over ends.
	Inheriting bool
	// LostUntil is the last epoch in which reports count that its whole committee may have lost.
	LostUntil uint64
	// Rebooted says that a reason for that is a reboot, which may have been from a snapshot.
	Rebooted bool
}

// MaxSeedAge is how long a seed should serve. The longer it does, the more juries
// an attacker has to choose from: see docs/security.md.
const MaxSeedAge = 7 * 24 * time.Hour

const (
	upgrade  = "install a newer tallyfold, and restart the node"
	setClock = "keep it within 2 s of the truth: install chrony, or run timedatectl set-ntp true"
	dropThem = "if other operators see the same, the authorities must drop the peers that are gone; the rest then resume by themselves"
)

func finding(topic, fix, format string, args ...any) *client.Trouble {
	return &client.Trouble{Topic: topic, Found: fmt.Sprintf(format, args...), Fix: fix}
}

// Cause returns why a node is stale or its disk hangs, or else nil. Each case would also
// bring about those below it, so the first that holds is the one to put right.
func Cause(f Facts) *client.Trouble {
	s, all := f.Status, len(f.Status.Neighbours)
	required := f.InForce.PolicyUnder(f.Genesis).Protocol
	lag := time.Duration(s.UpdateLagMS) * time.Millisecond
	hangs := f.Syncing > params.Fresh/2 // It then takes no mail, but is current until something is listed.
	switch {
	case !s.Stale && !hangs:
		return nil
	case s.DiskError != "":
		return finding("disk", "free some space, unless the error names another cause, and restart the node", "the disk has failed, so the list cannot be kept: %s", s.DiskError)
	case hangs:
		return finding("disk", "look for the disk's errors in the kernel's log, and for a lack of descriptors", "the disk has not finished a write in %v", f.Syncing.Round(time.Second))
	case required > s.Protocol:
		return finding("protocol", upgrade, "roster %d has switched on protocol %d, and this program speaks only up to %d", f.InForce.Version, required, s.Protocol)
	case 2*f.speaking(func(version int) bool { return version > s.Protocol }) > all:
		return finding("protocol", upgrade, "most neighbours no longer speak protocol %d, which is this program's newest", s.Protocol)
	case !f.enrolled(f.InForce) && f.enrolled(f.Latest):
		return finding("roster", "wait", "this peer joins with roster %d, at %s", f.Latest.Version, f.start(f.Latest))
	case !f.enrolled(f.InForce):
		return finding("roster", comeBack, "this peer is not on roster %d", f.InForce.Version)
	case all == 0 && !s.Follower && f.InForce.Len() > 1: // Only the key of its place gives it neighbours.
		return f.lacksKey()
	case 2*s.Heard < all:
		return f.whyUnheard(required)
	case f.ClockIsWrong:
		return wrongClock()
	case f.Doubt != "":
		return finding("juries", "wait, or ask the operators of the peers that are down to start them", "listed items are still flagged, but the list may lack some: %s", f.Doubt)
	case f.UpdateAge > 0 && f.UpdateAge < params.Fresh && lag > params.Fresh:
		return finding("catching_up", "if this lasts, look for a lack of CPU or bandwidth", "updates come %v after their time", lag.Round(time.Second))
	case f.UpdateAge > 0 && f.UpdateAge < params.Fresh:
		return finding("catching_up", "wait a few seconds", "updates are arriving, and the node is fetching what it missed")
	default:
		return finding("juries", dropThem, "%d of %d neighbours answer, but no listings are being signed: more than half of the members drawn to sign them must be running and honest", s.Heard, all)
	}
}

func (f Facts) lacksKey() *client.Trouble {
	key, _ := f.InForce.Key(roster.ID(f.Status.Peer))
	if next, stays := f.Latest.Key(roster.ID(f.Status.Peer)); stays && next != key {
		return finding("roster", "wait, with the new key in the node's keys/", "this node lacks the key that roster %d names for it, and roster %d replaces that at %s", f.InForce.Version, f.Latest.Version, f.start(f.Latest))
	}
	return finding("roster", "put that key in the node's keys/ and restart it, or ask the authorities to enrol a new one", "this node lacks the key that roster %d names for it, %v", f.InForce.Version, key)
}

func wrongClock() *client.Trouble {
	return finding("clock", setClock, "this machine's clock is far from its neighbours'")
}

func (f Facts) whyUnheard(required int) *client.Trouble {
	s, all := f.Status, len(f.Status.Neighbours)
	outdated := f.speaking(func(version int) bool { return version < required })
	retired := f.speaking(func(version int) bool { return version < f.OldestProtocol })
	switch {
	case 2*(s.Heard+retired) >= all:
		return finding("protocol", "ask their operators to upgrade", "%d of %d neighbours run an older tallyfold, and this one speaks no protocol below %d", retired, all, f.OldestProtocol)
	case 2*(s.Heard+outdated) >= all:
		return finding("protocol", "ask their operators to upgrade", "%d of %d neighbours do not speak protocol %d, which roster %d has switched on", outdated, all, required, f.InForce.Version)
	case s.Heard == 0:
		return finding("neighbours", "check this machine's network and firewall; tallyfold doctor tries to reach each neighbour", "none of %d neighbours answers, so this node is probably cut off", all)
	default:
		return finding("neighbours", dropThem, "only %d of %d neighbours answer: half of the network is down, or cut off from this node", s.Heard, all)
	}
}

// Warnings returns what has not stopped the node, but may stop it or its network.
func Warnings(f Facts) (warnings []client.Trouble) {
	for _, w := range []*client.Trouble{f.absence(), f.overload(), f.backlog(), f.shortWindow(), f.comingProtocol(), f.leaving(), f.noClaims(), f.oldSeed(), f.fewAuthorities(), f.pastInDoubt(), f.reportsInDoubt()} {
		if w != nil {
			warnings = append(warnings, *w)
		}
	}
	return warnings
}

// absence warns from a sixth of the peers on. Liars can silence another third at will, and at a half the juries stop.
func (f Facts) absence() *client.Trouble {
	s := f.Status
	all, silent := len(s.Neighbours), len(s.Neighbours)-s.Heard
	if s.Stale || s.Follower || all == 0 {
		return nil // A follower drops the members that are silent, so its own are no sample.
	}
	const fix = "ask their operators to start them, or the authorities to drop them"
	if running := s.Peers * (s.Heard + 1) / (all + 1); running < s.Threshold {
		return finding("absence", fix, "about %d peers are running, and a listing takes %d, so nothing new can be listed", running, s.Threshold)
	}
	switch {
	case 3*silent >= all+1:
		return finding("absence", fix, "%d of %d neighbours are silent; when half of the peers are, the network stops", silent, all)
	case 6*silent >= all+1:
		return finding("absence", fix, "%d of %d neighbours are silent; if a third of the peers lie, they can now stop the network", silent, all)
	}
	return nil
}

// shortWindow warns when the window takes more room than the members have.
func (f Facts) shortWindow() *client.Trouble {
	const fix = "the authorities should vote for a shorter one: tallyfold authority vote window TIME"
	if err := f.InForce.Sizes.CheckWindow(f.InForce.Len()); err != nil {
		return finding("roster", fix, "the network has outgrown its counting window: %v", err)
	}
	if f.Status.BudgetUsed >= 0.5 {
		return finding("disk", "free some of its disk and restart the node; or "+fix,
			"reports take %.0f%% of their disk budget, so floods are slowed, and at 88%% this node refuses mail", 100*f.Status.BudgetUsed)
	}
	return nil
}

func (f Facts) pastInDoubt() *client.Trouble {
	switch {
	case f.PastUnsaved != nil:
		return finding("disk", "free some space; if this lasts, restart the node", "%v", f.PastUnsaved)
	case f.PastUnreadable:
		return finding("disk", "the node's log names the file in data/remembered; if this lasts, delete it, and its listings are fetched again", "some past listings cannot be read, so unlisted mail may be stale")
	case f.PastUnfetched && !f.Status.Stale && len(f.PastAwaits) > 0:
		return finding("catching_up", "wait, or ask their operators to start them, or the authorities to drop them",
			"unlisted mail is stale until past listings have been fetched, and peers %v do not answer for theirs", f.PastAwaits)
	case f.PastUnfetched && !f.Status.Stale:
		return finding("catching_up", "wait; a full week's take 35 minutes. If it lasts, bring back the members that are away", "past listings are being fetched, and until then unlisted mail is stale")
	}
	return nil
}

func (f Facts) comingProtocol() *client.Trouble {
	coming := f.Latest.PolicyUnder(f.Genesis).Protocol
	outdated := f.speaking(func(version int) bool { return version < coming })
	switch {
	case coming <= f.InForce.PolicyUnder(f.Genesis).Protocol:
		return nil
	case coming > f.Status.Protocol:
		return finding("protocol", upgrade+" before then", "roster %d switches on protocol %d at %s, and this program speaks only up to %d", f.Latest.Version, coming, f.start(f.Latest), f.Status.Protocol)
	case outdated > 0:
		return finding("protocol", "ask their operators to upgrade before then", "roster %d switches on protocol %d at %s, and %d of %d neighbours do not speak it", f.Latest.Version, coming, f.start(f.Latest), outdated, len(f.Status.Neighbours))
	}
	return nil
}

func (f Facts) leaving() *client.Trouble {
	if !f.enrolled(f.InForce) || f.enrolled(f.Latest) {
		return nil
	}
	return finding("roster", "if you did not ask to leave, tell the authorities", "roster %d drops this peer at %s", f.Latest.Version, f.start(f.Latest))
}

func (f Facts) noClaims() *client.Trouble {
	for _, r := range []*roster.Roster{f.InForce, f.Latest} {
		if f.Pyzor && !slices.Contains(r.PolicyUnder(f.Genesis).Schemes, evidence.Claim.String()) {
			return finding("schemes", "use the milter, and empty pyzor.listen in node.toml", "roster %d accepts no claims, so from %s the Pyzor port refuses every digest", r.Version, f.start(r))
		}
	}
	return nil
}

func (f Facts) oldSeed() *client.Trouble {
	age := f.Now.Sub(f.Genesis.StartOf(f.Latest.FromEpoch))
	if age <= MaxSeedAge {
		return nil
	}
	return finding("seed", "ask the authorities whether a quorum of them is still at work",
		"the newest roster is %d days old: nobody has joined or been dropped since, and it is known far in advance who will sign listings", age/(24*time.Hour))
}

func (f Facts) fewAuthorities() *client.Trouble {
	policy := f.Latest.PolicyUnder(f.Genesis)
	if policy.Quorum < len(policy.Authorities) {
		return nil
	}
	return finding("authorities", "ask them to add authorities", "a roster needs every authority (%d of %[1]d), so if one loses its key the roster can never change again", policy.Quorum)
}

func (f Facts) enrolled(r *roster.Roster) bool {
	_, found := r.Key(roster.ID(f.Status.Peer))
	return found || f.Status.Follower
}

func (f Facts) start(r *roster.Roster) string {
	return f.Genesis.StartOf(r.FromEpoch).UTC().Format(time.RFC3339)
}

// speaking counts the neighbours whose protocol version is known, and passes a test.
func (f Facts) speaking(test func(version int) bool) (n int) {
	for _, group := range f.Status.Protocols {
		if test(group.Version) {
			n += len(group.Neighbours)
		}
	}
	return n
}
