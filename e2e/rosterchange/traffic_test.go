package rosterchange

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/e2e/traffic"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/rules"
)

const (
	messageEvery = 100 * time.Millisecond
	watchEvery   = 200 * time.Millisecond
	maxHolders   = 7
)

// mail delivers messages all along, follows each message until it expires, and
// watches every peer's standing.
type mail struct {
	*network
	*traffic.Load

	countsMu  sync.Mutex
	reportsIn map[uint64]int // by epoch, the reports found exactly once
}

// message is one fingerprint, and who holds it.
type message struct {
	fingerprint string
	holders     map[int]holding
	// unsure has the peers that were killed before they said whether they took it.
	unsure    map[int]bool
	delivered float64
}

// A holding counts in the epoch of its stamp's date, and the next. If the stamp
// reached its holder only in the next, the holder promises just that one.
type holding struct{ dated, promised uint64 }

func startTraffic(n *network) *mail {
	tr := &mail{network: n, Load: traffic.New(n.t), reportsIn: map[uint64]int{}}
	random := rand.New(rand.NewPCG(1, 1))
	tr.Every(messageEvery, func() {
		fingerprint, peers := sha256.Sum256(fmt.Append(nil, random.Uint64())), tr.serving(tr.epoch())
		random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
		to := peers[:1+random.IntN(maxHolders)]
		tr.Go(func() { tr.follow(tr.deliver(fingerprint[:], to)) })
	})
	lastEpoch := map[int]uint64{}
	tr.Every(watchEvery, func() { tr.watch(lastEpoch) })
	return tr
}

// finish follows the last messages to their end, and makes sure that reports were
// checked on both sides of each change.
func (tr *mail) finish(changes ...uint64) {
	tr.Finish()
	tr.t.Logf("reports by epoch: %v", tr.reportsIn)
	for _, epoch := range changes {
		if tr.reportsIn[epoch-1] == 0 || tr.reportsIn[epoch] == 0 {
			tr.t.Errorf("no report was checked around the change in epoch %d", epoch)
		}
	}
}

// expect counts a check of what peer p said, unless the test itself got in its way.
func (tr *mail) expect(what string, p peer, ok bool, format string, args ...any) {
	if ok || !tr.disturbed(p) {
		tr.Expect(what, fmt.Sprintf("epoch %.2f, peer %d", tr.now(), p.id), ok, format, args...)
	}
}

// now returns the epoch, and the part of it that has passed.
func (tr *mail) now() float64 {
	return 1 + float64(time.Since(tr.Genesis().Start))/float64(epochLength)
}

func (tr *mail) waitUntil(epoch uint64, part float64) {
	select {
	case <-time.After(time.Until(tr.at(epoch, part))):
	case <-tr.Ctx.Done():
	}
}

func (tr *mail) deliver(fingerprint []byte, to []peer) message {
	m := message{fingerprint: hex.EncodeToString(fingerprint), holders: map[int]holding{}, unsure: map[int]bool{}}
	for _, p := range to {
		now := time.Now().Truncate(time.Millisecond) // As in a stamp.
		if !p.member(tr.Genesis().EpochAt(now)) {
			continue
		}
		observation := client.Observation{Fingerprint: m.fingerprint, Evidence: tr.Stamp(p.id, fingerprint, now)}
		answer, err := p.api.Observe(tr.Ctx, []client.Observation{observation}, client.WaitDisk)
		accepted := err == nil && answer.Results[0].Error == ""
		dated := tr.Genesis().EpochAt(now)
		if err != nil && !p.member(tr.epoch()) && strings.Contains(err.Error(), "is not a member") {
			continue // Its last epoch ended while the request was on its way.
		}
		tr.expect("accepted", p, accepted, "%+v, %v", answer, err)
		if accepted {
			promised := answer.Results[0].ReportEpoch
			tr.expect("promised", p, dated <= promised && promised <= tr.epoch(), "a stamp of epoch %d is reported from %d", dated, promised)
			m.holders[p.id] = holding{dated, promised}
		} else {
			m.unsure[p.id] = true
		}
	}
	m.delivered = tr.now()
	return m
}

// follow audits each epoch in which m is held, in the middle of the next. A report is sent anew
// to a new roster, and the epoch after must not inherit that one if it has expired; so that is audited too.
func (tr *mail) follow(m message) {
	if len(m.holders) == 0 {
		return
	}
	var epochs []uint64
	for _, h := range m.holders {
		epochs = append(epochs, h.dated)
	}
	slices.Sort(epochs)
	expired := epochs[len(epochs)-1] + rules.Hold
	for epoch := epochs[0]; epoch < expired || epoch == expired && tr.changesIn(epoch-1); epoch++ {
		tr.waitUntil(epoch+1, 0.5+0.4*rand.Float64())
		tr.audit(m, epoch)
	}
}

func (tr *mail) audit(m message, epoch uint64) {
	// A holder must have been counted unless it was killed, perhaps before it sent.
	var must, may []uint32
	for id, h := range m.holders {
		p := tr.peer(id)
		if epoch < h.dated || epoch >= h.dated+rules.Hold || !p.member(epoch) && !p.member(h.dated) {
			continue
		}
		may = append(may, uint32(id))
		if !p.down && epoch >= h.promised {
			must = append(must, uint32(id))
			if p.member(epoch) { // A leaver's report is handed over, and gets no second receipt.
				tr.Go(func() { tr.awaitSaved(p, m.fingerprint, epoch) })
			}
		}
	}
	for id := range m.unsure {
		may = append(may, uint32(id))
	}

	// The answers may come in the epoch after next, and a peer that has left by then is rightly stale. A newcomer refuses its first epoch.
	askers := slices.DeleteFunc(tr.serving(epoch), func(p peer) bool { return !p.member(epoch+2) || !p.member(max(1, epoch-1)) })
	p := askers[rand.IntN(len(askers))]
	asked := tr.now()
	tally, err := p.api.Tally(tr.Ctx, m.fingerprint, "", epoch)
	count := -1
	if tally.Count != nil {
		count = *tally.Count
	}
	// The asker hears the old committees too. Only the home's own counts show that it was handed their reports.
	handed := slices.DeleteFunc(slices.Clone(tally.Tallies), func(t client.SignedTally) bool { return t.Count < len(must) })
	whole := err == nil && within(must, tally.Holders) && count >= len(must) && len(handed) > 0
	once := within(tally.Holders, may) && len(slices.Compact(slices.Clone(tally.Holders))) == len(tally.Holders) && count <= len(tally.Holders)
	tr.expect("tally", p, whole && once, "%.8s, delivered by %.2f and asked for at %.2f, in epoch %d has count %d and holders %v; it must have %v, and may have %v (%v)",
		m.fingerprint, m.delivered, asked, epoch, count, tally.Holders, must, may, err)
	tr.countsMu.Lock()
	tr.reportsIn[epoch] += len(must)
	tr.countsMu.Unlock()

	threshold := tr.Roster().Sizes.Need
	item, err := p.api.Lookup(tr.Ctx, m.fingerprint, "")
	switch most := len(m.holders) + len(m.unsure); {
	case len(must) >= threshold:
		// A new listing is stale for the lease.
		for end := time.Now().Add(params.Lease(epochLength)); item.Status == client.Stale && time.Now().Before(end) && tr.now() < m.delivered+2; {
			time.Sleep(watchEvery)
			item, err = p.api.Lookup(tr.Ctx, m.fingerprint, "")
		}
		tr.expect("listed", p, item.Status == client.Popular && item.Count <= most, "%d holders in epoch %d gave %+v (%v)", len(must), epoch, item, err)
		// A recount is put off on purpose, for over half of such an epoch. Promise 1 gives it two.
		for item.Status == client.Popular && 4*item.Count < 3*len(must) && tr.now() < m.delivered+2 {
			time.Sleep(watchEvery)
			item, err = p.api.Lookup(tr.Ctx, m.fingerprint, "")
		}
		near := item.Status == client.Popular && 4*item.Count >= 3*len(must) && item.Count <= most
		tr.expect("count", p, near, "%d holders in epoch %d, delivered by %.2f, gave %+v (%v)", len(must), epoch, m.delivered, item, err)
	case most < threshold:
		tr.expect("not listed", p, err == nil && item.Status != client.Popular, "%d holders gave %+v (%v)", most, item, err)
	}
}

// awaitSaved checks that a report is saved while its holder still sends it, by a
// majority of a committee of that epoch's own roster, and with a date in that epoch or the one before.
// Where it is saved only once, the roster may be any that has been in force since that date.
func (tr *mail) awaitSaved(p peer, fingerprint string, epoch uint64) {
	deadline := tr.at(epoch+rules.Hold, 0.5)
	report, err := p.api.Report(tr.Ctx, fingerprint, "", epoch)
	version := tr.versionIn(epoch)
	for (report.State == client.Pending || report.RosterVersion < version && !savesOnce) && time.Now().Before(deadline) {
		time.Sleep(watchEvery)
		report, err = p.api.Report(tr.Ctx, fingerprint, "", epoch)
	}
	savedIn := epoch
	for in := report.ReportEpoch; savesOnce && in <= tr.epoch(); in++ {
		if tr.versionIn(in) == report.RosterVersion {
			savedIn, version = in, report.RosterVersion
		}
	}
	signers := map[uint32]bool{}
	stranger := slices.ContainsFunc(report.Receipts, func(r client.Receipt) bool {
		signers[r.Member] = true
		return !slices.Contains(report.Committee, r.Member) || !tr.peer(int(r.Member)).member(savedIn)
	})
	timely := report.RosterVersion == version && (report.ReportEpoch == epoch || report.ReportEpoch == epoch-1)
	saved := report.State == client.Saved && 2*len(signers) > len(report.Committee) && !stranger && timely
	tr.expect("saved", p, saved, "%.8s of epoch %d is %q with %d receipts of epoch %d and roster %d (%v)",
		fingerprint, epoch, report.State, len(report.Receipts), report.ReportEpoch, report.RosterVersion, err)
}

func within(some, all []uint32) bool {
	return !slices.ContainsFunc(some, func(id uint32) bool { return !slices.Contains(all, id) })
}

// watch asks every serving peer for its standing once.
func (tr *mail) watch(lastEpoch map[int]uint64) {
	peers := tr.serving(tr.epoch())
	var stale []string
	for _, p := range peers {
		// Clocks may be 2 s apart, so a peer may be that late with an epoch.
		due := tr.Genesis().EpochAt(time.Now().Add(-2 * time.Second))
		status, err := p.api.Status(tr.Ctx)
		if tr.disturbed(p) || !p.member(tr.epoch()) {
			continue
		}
		if err != nil || status.Stale {
			stale = append(stale, fmt.Sprintf("%d: %s (%v)", p.id, status.Why, err))
		}
		due, lastEpoch[p.id] = max(due, lastEpoch[p.id]), status.Epoch
		tr.expect("epoch", p, status.Epoch >= due, "it is in epoch %d, and should be in %d (%v)", status.Epoch, due, err)
	}
	tr.ExpectNoWave(fmt.Sprintf("epoch %.2f", tr.now()), stale, len(peers))
}
