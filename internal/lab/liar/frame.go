package liar

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"tallyfold.org/tallyfold/internal/count/bundle"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// maxStamps bounds a liar's hoard of its own stamps; later ones are not kept.
	maxStamps = 1 << 15
	// maxPadding bounds the false holders of one item, so that most spot checks miss them.
	maxPadding = 16
	// maxInflated bounds the listed items that a liar pads in an epoch.
	maxInflated = 32
)

// hoard keeps a stamp past its time, since its item may be framed later.
func (l *Liar) hoard(item evidence.Item, stamp []byte) {
	r := evidence.Report{Item: item, Holder: l.self, Evidence: slices.Clone(stamp)}
	if len(l.stamps) < maxStamps {
		l.stamps[item] = r.Evidence
	}
	if l.plan.framed[item] {
		l.den.share(r)
	}
	// No liar can have a stamp made to order, but a lucky one ignores its ticket, in case the sample takes it.
	if p := l.plot(l.epoch()); p != nil && l.does(trace.Lucky) && p.Ticket(p.Committee(item, 0), l.self) > p.BaseCutoff {
		l.report(p, []evidence.Report{r})
	}
}

func (l *Liar) startFraming(item evidence.Item) {
	if l.plan.framed[item] {
		return
	}
	l.plan.framed[item], l.plan.frames = true, append(l.plan.frames, item)
	if stamp := l.stamps[item]; stamp != nil {
		l.den.share(evidence.Report{Item: item, Holder: l.self, Evidence: stamp})
	}
}

// frame claims each framed item once an epoch, since each epoch gives it another committee.
func (l *Liar) frame(p *plot) {
	var claims []evidence.Report
	for ; p.framed < len(l.plan.frames); p.framed++ {
		item := l.plan.frames[p.framed]
		claims = append(claims, l.pretend(item, l.self))
		if p.reckless && p.Committee(item, 0) == p.home() {
			l.vouch(p, l.padded(p, item, maxPadding))
		}
	}
	l.report(p, claims)
	l.tip(p, claims)
}

// inflate adds false holders to the listed items of a liar's committee.
func (l *Liar) inflate(p *plot) {
	if !l.does(trace.Inflate) || !p.reckless {
		return
	}
	for _, item := range l.listed(maxInflated) {
		if p.Committee(item, 0) == p.home() && !p.inflated[item] && len(p.inflated) < maxInflated {
			p.inflated[item] = true
			l.vouch(p, l.padded(p, item, maxPadding))
		}
	}
}

// listed returns some listed items, other than those that a liar suppresses.
func (l *Liar) listed(most int) (items []evidence.Item) {
	after, _ := evidence.NewItem(l.scheme, l.junk(evidence.MinFingerprintBytes))
	if l.List().Len() <= most {
		after = ""
	}
	for _, e := range l.List().Page(after, most) {
		if !l.suppresses(e.Item) {
			items = append(items, e.Item)
		}
	}
	return items
}

// pretend makes up a report. A liar can sign the claim of another that was told to make it, or its word
// that it has a signed copy; any other evidence is forged, borrowed, expired or given a new date.
func (l *Liar) pretend(item evidence.Item, holder roster.ID) evidence.Report {
	r := evidence.Report{Item: item, Holder: holder}
	loot := l.den.loot[item]
	switch m, madeUp := l.mailings[item]; {
	case madeUp && l.signsFor(holder, item):
		r.Evidence = l.adopt(item, l.sign(m, holder), holder)
	case item.Scheme() == evidence.Claim && l.signsFor(holder, item):
		r.Evidence = evidence.NewClaim(l.cfg.Network, l.den.keys[holder](), item.Fingerprint(), holder, l.now.Wall)
	case item.Scheme() == evidence.DKIM && l.den.has(holder) && len(loot) > 0:
		r.Evidence = l.adopt(item, l.disguise(loot[l.random.IntN(len(loot))].Evidence[evidence.SignedBytes:]), holder)
	case len(loot) == 0 || l.oneIn(4):
		r.Evidence = l.counterfeit(l.now.Wall)
	default:
		own := slices.IndexFunc(loot, func(o evidence.Report) bool { return o.Holder == holder })
		if own < 0 {
			own = l.random.IntN(len(loot))
		}
		if r.Evidence = loot[own].Evidence; l.oneIn(3) {
			r.Evidence = append(l.counterfeit(l.now.Wall)[:dateBytes], r.Evidence[dateBytes:]...)
		}
	}
	return r
}

// signsFor says whether a liar may claim an item in a holder's name. A signed claim
// makes a holder, so the trace must have asked that holder for it.
func (l *Liar) signsFor(holder roster.ID, item evidence.Item) bool {
	if holder == l.self {
		return true
	}
	fingerprint := hex.EncodeToString(item.Fingerprint())
	_, signedByLiars := l.mailings[item]
	madeUp := signedByLiars || isSharedFake(item)
	return l.den.has(holder) && slices.ContainsFunc(l.den.orders, func(order trace.Line) bool {
		return asksToClaim(order, fingerprint, madeUp) && slices.Contains(order.By, int(holder))
	})
}

func asksToClaim(order trace.Line, fingerprint string, madeUp bool) bool {
	switch order.Attack {
	case trace.Frame:
		return strings.EqualFold(order.Item, fingerprint)
	case trace.Flood, trace.Grind:
		return madeUp && order.Shared
	case trace.Sleeper:
		return madeUp
	}
	return order.Attack == trace.Inflate
}

// dateBytes is the length of what comes before the signature in evidence.
const dateBytes = evidence.SignedBytes - sig.SignatureSize

// counterfeit returns evidence that passes every check but the last. It costs
// nothing to make, and a whole verification to refuse: R is a point, and S is in range.
func (l *Liar) counterfeit(date time.Time) []byte {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, evidence.SignedBytes+1), uint64(date.UnixMilli()))[1:]
	b = append(b, l.cfg.Genesis.Authorities[0][:]...)[:evidence.SignedBytes]
	_, _ = l.bytes.Read(b[evidence.SignedBytes-sig.SignatureSize/2 : evidence.SignedBytes-1])
	return b
}

// isCounterfeit spares liars the checking of their own forgeries.
func (l *Liar) isCounterfeit(proof []byte) bool {
	return bytes.HasPrefix(proof[dateBytes:], l.cfg.Genesis.Authorities[0][:])
}

func (l *Liar) counterfeitReport(item evidence.Item, holder roster.ID) evidence.Report {
	return evidence.Report{Item: item, Holder: holder, Evidence: l.counterfeit(l.now.Wall)}
}

// padded returns all the true reports of an item that liars have, in date or
// not, one of them twice, and false ones to pass the threshold.
func (l *Liar) padded(p *plot, item evidence.Item, most int) []evidence.Report {
	reports := slices.Clone(l.den.loot[item])
	if len(reports) > 0 {
		reports = append(reports, reports[0])
	}
	ids := p.Layout.Roster.IDs()
	if l.oneIn(2) {
		ids = l.everyLiar(p)
	}
	first := l.random.IntN(len(ids))
	for i := range min(p.Threshold, most) {
		reports = append(reports, l.pretend(item, ids[(first+i)%len(ids)]))
	}
	return reports
}

// vouch gives reports to the honest mates in a bundle, as if it had checked them.
func (l *Liar) vouch(p *plot, reports []evidence.Report) {
	slices.SortStableFunc(reports, byHolder)
	for part := range slices.Chunk(reports, bundle.MaxReports) {
		l.forge(&wire.Message_Bundle{Bundle: &wire.Bundle{Epoch: p.Epoch, Reports: evidence.PackAll(part)}}, p.honest...)
	}
}

func byHolder(a, b evidence.Report) int { return cmp.Compare(a.Holder, b.Holder) }

// report sends a liar's own reports to their committees.
func (l *Liar) report(p *plot, reports []evidence.Report) {
	if len(reports) == 0 {
		return
	}
	parcels := make([][]evidence.Report, p.Layout.Committees())
	for _, r := range reports {
		c := p.Committee(r.Item, 0)
		parcels[c] = append(parcels[c], r)
	}
	for c, parcel := range parcels {
		for part := range slices.Chunk(parcel, bundle.MaxReports) {
			message := &wire.Message_Reports{Reports: &wire.Reports{Epoch: p.Epoch, Reports: evidence.PackAll(part)}}
			p.Router.Send(post.ToLane(c), message, post.Lazy, l.honestLane(p, c))
		}
	}
}

// honestLane draws a lane whose first hop and end are honest, if there is one: a forgery is wasted on a liar.
func (l *Liar) honestLane(p *plot, committee int) int {
	lanes := p.Layout.Lanes()
	first := l.random.IntN(lanes)
	for i := range lanes {
		lane := (first + i) % lanes
		if hop := p.Layout.At(p.home(), lane); (hop == l.self || !l.den.has(hop)) && !l.den.has(p.Layout.At(committee, lane)) {
			return lane
		}
	}
	return first
}
