package scale

import (
	"slices"
	"time"
)

// What links and disks cost a real node, from journal/transport.md and journal/storage.md.
const (
	tickCost  = 85 * time.Microsecond
	frameCost = 34 * time.Microsecond
	syncCost  = 12 * frameCost
	// frameBytes is a pulse, a length, and a TLS record's header and tag.
	frameBytes = 18 + FrameOverhead
	// FrameOverhead is what a link adds to each frame.
	FrameOverhead = 4 + 22
	// ReportBytes is a packed report with a fingerprint of 32 bytes.
	ReportBytes = 109
)

// Role is the part that sets a peer's load.
type Role string

// The roles.
const (
	Ordinary    Role = "ordinary peer"
	HotMember   Role = "hot item's committee"
	Panellist   Role = "panel member"
	PanelEditor Role = "panel editor"
	Juror       Role = "juror"
	Editor      Role = "editor"
	Relay       Role = "busiest relay"
)

// Roles lists them.
var Roles = []Role{Ordinary, Relay, HotMember, Panellist, PanelEditor, Juror, Editor}

// Judges says whether the role is on a panel or the jury.
func (r Role) Judges() bool { return r != Ordinary && r != Relay && r != HotMember }

// Load is a peer's mean over an epoch. KB is thousands of bytes received, a second.
type Load struct {
	KB, Frames, CPUPercent float64
	// HonestKB leaves out the fakes that came straight from lying neighbours, whom no protocol binds.
	HonestKB float64
}

// Plus adds so many times another load.
func (l Load) Plus(o Load, times float64) Load {
	return Load{l.KB + o.KB*times, l.Frames + o.Frames*times, l.CPUPercent + o.CPUPercent*times, l.HonestKB + o.HonestKB*times}
}

// Most returns the greater of two loads, in each respect.
func (l Load) Most(o Load) Load {
	return Load{max(l.KB, o.KB), max(l.Frames, o.Frames), max(l.CPUPercent, o.CPUPercent), max(l.HonestKB, o.HonestKB)}
}

// Loads is one epoch's, scaled back to the whole network.
type Loads struct {
	// ByRole has the mean ordinary peer, and the busiest in each other role.
	ByRole map[Role]Load
	// OrdinaryKB splits the ordinary peer's bytes by purpose.
	OrdinaryKB map[string]float64
	StaleShare float64
	Editions   int
}

// hotCommittees returns those whose load in an epoch is not typical of the rest of the network.
func (w *world) hotCommittees(epoch uint64) (hot []int) {
	for _, it := range w.items {
		if it.isHot() && epoch > 1 {
			hot = append(hot, w.juries[epoch].Committee(it.name, 0))
		}
	}
	slices.Sort(hot)
	return slices.Compact(hot)
}

func (w *world) roleOf(committee int, epoch uint64, hot []int) Role {
	switch j := w.juries[epoch]; {
	case committee == j.Desk():
		return Editor
	case slices.Contains(j.Committees, committee):
		return Juror
	case committee == w.panel(epoch).Desk():
		return PanelEditor
	case slices.Contains(w.panel(epoch).Committees, committee):
		return Panellist
	case slices.Contains(hot, committee):
		return HotMember
	case slices.Contains(w.slice, committee):
		return Ordinary
	}
	return ""
}

func (w *world) loads(epoch uint64) Loads {
	b, hot := w.books[epoch], w.hotCommittees(epoch)
	l := Loads{ByRole: map[Role]Load{}, OrdinaryKB: map[string]float64{}}
	for _, e := range w.editions {
		if w.epochAt(e.at) == epoch {
			l.Editions++
		}
	}
	common := w.commonLoad(epoch, hot, l.OrdinaryKB)
	var ordinary []account
	for _, a := range b.accounts {
		own := w.ownLoad(a).Plus(common, 1)
		own.KB += w.kb(a.bytes[parcelBytes] + a.carried)
		own.HonestKB = own.KB - w.kb(a.fakes)
		switch role := w.roleOf(a.committee, epoch, hot); {
		case role == Ordinary:
			ordinary = append(ordinary, a)
		case role == "" || w.crowding != 1 && slices.Contains(w.slice, a.committee): // A crowded member's load is nobody's.
		default:
			l.ByRole[role] = l.ByRole[role].Most(own)
		}
	}
	mean, each := common, 1/float64(len(ordinary))
	for _, a := range ordinary {
		mean = mean.Plus(w.ownLoad(a), each)
		l.OrdinaryKB["editions and offers"] += each * w.kb(a.bytes[editionBytes])
		l.OrdinaryKB["bundles and seals"] += each * w.kb(a.bytes[bundleBytes])
		l.OrdinaryKB["pulses and framing"] += each * w.kb(int64(a.frames)*frameBytes)
		l.StaleShare += each * float64(a.staleTicks) / float64(max(1, a.ticks))
	}
	l.ByRole[Ordinary], l.ByRole[Relay] = mean, mean.Plus(Load{KB: w.kb(b.busiestExtra)}, 1)
	return l
}

// ownLoad is what a node was seen to do, but for the parcels that it received.
func (w *world) ownLoad(a account) Load {
	cpu := a.computing + w.prices.Of(a.sums) +
		time.Duration(a.ticks)*tickCost + time.Duration(a.frames)*frameCost + time.Duration(a.syncs)*syncCost
	return Load{
		KB:     w.kb(a.bytes[editionBytes] + a.bytes[bundleBytes] + a.bytes[juryBytes] + int64(a.frames)*frameBytes),
		Frames: float64(a.frames) / w.genesis.Epoch.Seconds(), CPUPercent: w.percent(float64(cpu)),
	}
}

// commonLoad is each honest peer's share of the parcels, mail and entries of the whole network.
// Hot committees' parcels count once, and the others' for all the committees that were not played.
func (w *world) commonLoad(epoch uint64, hot []int, byPurpose map[string]float64) (l Load) {
	b, up := w.books[epoch], float64(w.layout.Committees()-len(hot))/float64(len(w.slice)-len(hot))/w.crowding
	purposes := [...]string{forJurors: "proofs and votes", reports: "reports", receipts: "receipts", probes: "probes", missing: "probes"}
	var played, whole float64 // of receipts
	for c, bytes := range b.parcels {
		kb := w.kb(bytes) / float64(w.honest)
		times := 1.0
		if slices.Contains(w.slice, int(c.committee)) && !slices.Contains(hot, int(c.committee)) {
			times = up
		}
		if c.cargo == receipts {
			played, whole = played+kb, whole+kb*times
		}
		l.KB += kb * times
		byPurpose[purposes[c.cargo]] += kb * times
	}
	if played > 0 {
		l.CPUPercent = w.percent(float64(b.receiptChecks) * float64(w.prices.Strange) * whole / played / float64(w.honest))
	}
	l.CPUPercent += w.percent(w.mailRate() * w.genesis.Epoch.Seconds() * float64(w.prices.Check))
	if w.echoed == nil {
		unplayed := w.kb(w.entryBytes(epoch)) * (1/(w.share*w.crowding) - 1)
		l.KB, byPurpose["entries not played"] = l.KB+unplayed, unplayed
	}
	return l
}

// mailRate returns the deliveries a second that the mean peer gets.
func (w *world) mailRate() float64 {
	var played int
	for _, it := range w.items {
		if !it.isHot() {
			played += len(it.honest)
		}
	}
	campaigns := float64(played) / (w.mailEnd - warmUp).Seconds() / float64(w.honest)
	return (campaigns + w.singles/float64(len(w.peers))) / (w.share * w.crowding)
}

// entryBytes returns the size of the entries that an epoch's editions had for the items played. Hot ones stand for no others.
func (w *world) entryBytes(epoch uint64) (bytes int64) {
	for _, e := range w.editions {
		for _, entry := range e.entries {
			if w.epochAt(e.at) == epoch && !entry.isHot() {
				bytes += int64(len(entry.entries[entry.index].Pack(nil)))
			}
		}
	}
	return bytes
}

func (w *world) kb(bytesAnEpoch int64) float64 {
	return float64(bytesAnEpoch) / 1000 / w.genesis.Epoch.Seconds()
}

func (w *world) percent(nanosecondsAnEpoch float64) float64 {
	return 100 * nanosecondsAnEpoch / float64(w.genesis.Epoch)
}
