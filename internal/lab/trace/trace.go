// Package trace reads and writes the lab's workloads: JSON Lines that say, in
// order of time, which messages reach which peers, what the liars do, and
// which faults strike. docs/traces.md describes the format.
//
// Both directions stream, since a trace can pass 1 GB, and both validate: a
// Line that a Reader returns names only peers that exist, and only liars attack.
package trace

import "time"

// Header is a trace's first line. The fields after Liars are optional, and
// zero leaves the choice to the lab.
type Header struct {
	Nodes   int     `json:"nodes"`
	Epoch   float64 `json:"epoch"` // Seconds.
	Epochs  int     `json:"epochs"`
	Popular float64 `json:"popular"` // A share of the honest peers, as is Rare.
	Rare    float64 `json:"rare"`
	Liars   []int   `json:"liars"`

	Name    string   `json:"name,omitempty"`    // The workload that made the trace.
	Seed    uint64   `json:"seed,omitempty"`    // Its seed.
	Schemes []string `json:"schemes,omitempty"` // As in genesis; the first is the default.
	// Trust is DefaultTrust for that of `tallyfold init`. Otherwise any claims, and any one source, make an item popular.
	Trust string `json:"trust,omitempty"`
	// Window is for how many seconds copies count together. It is rounded up to whole epochs, and is at least one.
	Window float64 `json:"window,omitempty"`
	// CustomSizes replaces some of the roster's default sizes, by the names of roster.Sizes.Fields.
	CustomSizes map[string]int `json:"sizes,omitempty"`

	// These describe the simulator's hardware from t=0. Real processes have what their machines have.
	PerMachine int    `json:"per_machine,omitempty"` // Peers with consecutive numbers that share a machine; 0 means 1.
	Limits     Limits `json:"limits,omitzero"`

	Overload *Overload `json:"overload,omitempty"`
	// Share, if set, says that the lines are only those that one machine needs.
	Share Share `json:"share,omitzero"`
}

// DefaultTrust is the one value of Header.Trust.
const DefaultTrust = "default"

// Overload declares beforehand that a run asks more than its network can do, from one time
// until the relief, in seconds. Promise 1 is then reported, and judged again two epochs later.
type Overload struct {
	From float64 `json:"from"`
	To   float64 `json:"to"`
}

// Bounds returns From and To as durations.
func (o Overload) Bounds() (from, to time.Duration) { return seconds(o.From), seconds(o.To) }

// EpochLength returns Epoch as a duration.
func (h Header) EpochLength() time.Duration { return seconds(h.Epoch) }

// Length returns the time that the trace's epochs take.
func (h Header) Length() time.Duration { return time.Duration(h.Epochs) * h.EpochLength() }

// Line is one event. Exactly one of Deliver, Attack and Fault is set.
type Line struct {
	T float64 `json:"t"` // Seconds from the start of the trace's first epoch.

	Deliver string `json:"deliver,omitempty"` // A fingerprint, in hex.
	To      []int  `json:"to,omitzero"`
	Scheme  string `json:"scheme,omitempty"` // Empty means the network's first.
	// Aimed has the end of the fingerprint changed until the item belongs to one committee, the same for all such lines.
	Aimed bool `json:"aimed,omitempty"`

	Attack  string `json:"attack,omitempty"`
	Item    string `json:"item,omitempty"` // A fingerprint, in hex.
	Count   int    `json:"count,omitempty"`
	Shared  bool   `json:"shared,omitempty"`
	Victims []int  `json:"victims,omitzero"`
	By      []int  `json:"by,omitzero"`

	Fault string  `json:"fault,omitempty"`
	Peers []int   `json:"peers,omitzero"`
	Sides [][]int `json:"sides,omitzero"`
	// Join and Leave are for the fault Roster.
	Join  []int `json:"join,omitzero"`
	Leave []int `json:"leave,omitzero"`

	Limits Limits `json:"limits,omitzero"` // For the fault Limit.
}

// At returns T as a duration.
func (l Line) At() time.Duration { return seconds(l.T) }

func seconds(s float64) time.Duration { return time.Duration(s*1e6+0.5) * time.Microsecond }

// The values of Line.Attack.
const (
	Frame      = "frame"      // Claim Item without a delivery, and vouch for it.
	Bury       = "bury"       // Suppress Item in every role.
	Flood      = "flood"      // Claim Count made-up items an epoch.
	Eclipse    = "eclipse"    // Stay connected to Victims and withhold everything.
	Silent     = "silent"     // Send nothing.
	Equivocate = "equivocate" // Tell different peers different things.
	Garbage    = "garbage"    // Send malformed frames.
	Drop       = "drop"       // Give receipts, then drop the reports.
	Twins      = "twins"      // Run one key in two programs.
	Replay     = "replay"     // Send old messages again.
	Grind      = "grind"      // Aim a flood at one committee.
	Lucky      = "lucky"      // Claim with low tickets, and report stamps whatever theirs.
	Inflate    = "inflate"    // Overstate counts.
	Deflate    = "deflate"    // Understate counts.
	Slow       = "slow"       // Read from links slowly.
	Sleeper    = "sleeper"    // Behave until it holds some power.
	Repeat     = "repeat"     // Send Count true reports again in each epoch, to use up quotas.
	Jam        = "jam"        // Have mates fetch Count useless batches an epoch.
	Phantom    = "phantom"    // Offer each mate Count things an epoch that do not exist.
	Pad        = "pad"        // Pad true proofs with a few false holders, and propose them.
	Preempt    = "preempt"    // Batch reports first, and keep the receipts.
	Stall      = "stall"      // Propose, and sit on the votes.
	Hurry      = "hurry"      // Propose as often as jurors allow.
	Stuff      = "stuff"      // Propose the liars' own items, beyond the ration.
	Spoil      = "spoil"      // Cast false votes.
	Whisper    = "whisper"    // Show proofs to one juror only.
	Shout      = "shout"      // Prove real items by their loudest holders.
	Creep      = "creep"      // Recount one rung of the ladder at a time.
	Tease      = "tease"      // Announce first, and never serve.
	Vouch      = "vouch"      // Tell peers that are catching up that they lack nothing.
	Clog       = "clog"       // Have mates carry Count kilobytes of bulk a second.
	Usurp      = "usurp"      // Send updates of future and retired juries.
)

// Hoard is the attack of keeping mail back, to report it all at once in the middle of each epoch.
// It is not among Attacks, since it makes sense only with mail that is meant for it.
const Hoard = "hoard"

// These are not among Attacks, from which pinned seeds draw.
const (
	Throttle = "throttle" // Say that they can afford next to nothing.
	Urge     = "urge"     // Say that they can afford anything, and heed no pace.
	Smuggle  = "smuggle"  // Swap carried reports for forgeries, where they are trusted.
	Muffle   = "muffle"   // Make keepers seem silent, so that reports slide.
	Snub     = "snub"     // Show each batch to one honest mate, and sign no honest seal.
	Dawdle   = "dawdle"   // Win a jury's lead, and list one item at a time.
)

// Attacks returns the name of every attack that needs no mail of its own.
func Attacks() []string {
	return []string{Frame, Bury, Flood, Eclipse, Silent, Equivocate, Garbage,
		Drop, Twins, Replay, Grind, Lucky, Inflate, Deflate, Slow, Sleeper, Repeat, Jam, Phantom, Pad,
		Preempt, Stall, Hurry, Stuff, Spoil, Whisper, Shout, Creep, Tease, Vouch, Clog, Usurp}
}

// The values of Line.Fault.
const (
	Kill      = "kill"
	Restart   = "restart"
	Wipe      = "wipe" // Restart with an empty disk.
	Pause     = "pause"
	Resume    = "resume"
	Partition = "partition" // Replaces any earlier one. A peer on no side reaches all.
	Heal      = "heal"
)

// Faults returns every fault's name.
func Faults() []string { return []string{Kill, Restart, Wipe, Pause, Resume, Partition, Heal} }
