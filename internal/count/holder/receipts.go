package holder

import (
	"encoding/binary"
	"errors"
	"slices"

	"tallyfold.org/tallyfold/internal/count/bundle"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// opened is a Receipts matched to this peer's reports.
type opened struct {
	committee  int
	reports    []*report
	digests    [][32]byte
	root       [32]byte
	signatures []role.Signature
}

var errNotOurs = errors.New("receipts for a report that this peer does not have")

// open checks everything but the signatures' arithmetic.
func (o *Outbox) open(w *wire.Receipts) (opened, error) {
	p := opened{committee: int(w.Committee)}
	if p.committee >= o.Layout.Committees() || len(w.Reports) == 0 || len(w.Reports)%8 != 0 || len(w.Reports) > 8*bundle.MaxReports {
		return p, errors.New("malformed receipts")
	}
	for short := range slices.Chunk(w.Reports, 8) {
		r := o.byDigest[binary.BigEndian.Uint64(short)]
		if r == nil {
			return p, errNotOurs // As after an empty disk.
		}
		p.reports, p.digests = append(p.reports, r), append(p.digests, o.whole(r).Digest())
	}
	var err error
	if p.root, err = bundle.RootOf(bundle.Leaf(o.Self, p.digests), w); err != nil {
		return p, err
	}
	if p.signatures, err = role.UnpackSignatures(w.Signatures); err != nil {
		return p, err
	}
	stranger := slices.ContainsFunc(p.signatures, func(s role.Signature) bool {
		place, ok := o.Layout.Place(s.Signer)
		return !ok || place.Committee != p.committee
	})
	if n := len(p.signatures); stranger || n != 0 && n < o.Layout.Majority(p.committee) {
		return p, errors.New("receipts that are not from a majority of the committee")
	}
	return p, nil
}

func (o *Outbox) signed(p opened) bool {
	return o.Network.VerifyAll(o.Claims(bundle.ReceiptDomain, bundle.ReceiptBody(o.Epoch, p.committee, p.root), p.signatures))
}

// As they come, checkedReceipts of a majority's signatures are checked; down a lane that has proved itself, one time in checkedOneIn.
const checkedReceipts, checkedOneIn = 4, 4

// seemsSigned checks a few signatures, picked in secret, which is enough to stop
// sending: a forger is caught within a few bundles, and probes look after the
// reports either way. Nobody is told that a report is saved until all are checked.
func (o *Outbox) seemsSigned(p opened, lane int) bool {
	if way := o.route(p.committee); way.proven && way.lanes[0] == lane && o.Random.IntN(checkedOneIn) != 0 {
		return true
	}
	p.signatures = slices.Clone(p.signatures)
	o.Random.Shuffle(len(p.signatures), func(a, b int) { p.signatures[a], p.signatures[b] = p.signatures[b], p.signatures[a] })
	p.signatures = p.signatures[:min(len(p.signatures), checkedReceipts)]
	return o.signed(p)
}

// TakeReceipts takes a committee's answer to some reports.
func (o *Outbox) TakeReceipts(f post.Flow, w *wire.Receipts) {
	p, err := o.open(w)
	if errors.Is(err, errNotOurs) {
		return
	}
	if err != nil || o.Layout.At(p.committee, f.Lane) != f.Origin {
		o.Router.Close(f)
		return
	}
	var at role.Extent
	if len(p.signatures) > 0 && slices.ContainsFunc(p.reports, func(r *report) bool { return r.receipts == 0 }) {
		if !o.seemsSigned(p, f.Lane) {
			o.Router.Close(f)
			return
		}
		at, _ = o.Disk.Append(o.Epoch, &wire.Record_Receipts{Receipts: w})
		o.forgetSynced()
		if at != 0 {
			o.unsynced = append(o.unsynced, logged{at, o.Disk.Appended()})
		}
	}
	if !o.place(p, at) {
		return
	}
	if way := o.route(p.committee); f.Direct { // That says nothing of the lane.
		way.answered(len(p.signatures) > 0)
	} else if !way.proven || way.short && len(p.signatures) > 0 || slices.Contains(way.lanes, f.Lane) {
		way.lanes, way.proven = []int{f.Lane}, true
		way.answered(len(p.signatures) > 0)
	}
}

// logged is receipts that have been given to the disk.
type logged struct {
	at   role.Extent
	mark role.Mark
}

func (o *Outbox) forgetSynced() {
	durable, _ := o.Disk.Durable()
	for len(o.unsynced) > 0 && o.unsynced[0].mark <= durable {
		o.unsynced = o.unsynced[1:]
	}
}

// synced says whether receipts would survive a crash. If not, it asks for a sync.
func (o *Outbox) synced(receipts role.Extent) bool {
	o.forgetSynced()
	if len(o.unsynced) == 0 || receipts.Offset() < o.unsynced[0].at.Offset() {
		return true
	}
	return o.Disk.Want(o.Disk.Appended())
}

// ReplayReceipts takes receipts that are in the log.
func (o *Outbox) ReplayReceipts(w *wire.Receipts, at role.Extent) {
	if p, err := o.open(w); err == nil {
		o.place(p, at)
	}
}

// place notes that reports are in a bundle, which is saved if its receipts are
// in the log. It says whether that is news.
func (o *Outbox) place(p opened, receipts role.Extent) bool {
	var placed []*report // once each, however often a liar names them
	for _, r := range p.reports {
		news := false
		attempt, ours := o.Attempt(r.item, p.committee)
		if !ours {
			continue
		}
		if receipts != 0 && r.receipts == 0 {
			r.receipts, news = receipts, true
			if r.sampled {
				o.pending--
			}
			r.sampled = true
			o.Counters["reports_saved"]++
		}
		if r.sampled && r.placed&(1<<attempt) == 0 {
			r.placed, news = r.placed|1<<attempt, true
			if r.receipts == 0 && o.movesOn(r) {
				o.retry(r)
			}
		}
		if news {
			placed = append(placed, r)
		}
	}
	if placed != nil {
		o.placements.add(o, p, placed)
	}
	return placed != nil
}

// State is all that is known of one report.
type State struct {
	Evidence           []byte
	Sampled, Saved     bool
	Attempt, Committee int
	Members            []roster.ID

	Signatures []role.Signature
	Digests    [][32]byte
	Inclusion  *wire.Receipts
	Root       [32]byte
}

// State returns this peer's report of an item, as saved only once that is on disk.
// Its receipts are read back and all checked; if one fails, it is sent again.
func (o *Outbox) State(item evidence.Item) (State, bool) {
	r := o.find(item)
	if r == nil {
		return State{}, false
	}
	s := State{Evidence: r.evidence, Sampled: r.sampled, Committee: o.Committee(item, 0)}
	if r.receipts != 0 && o.synced(r.receipts) {
		if w, ok := o.Disk.Record(o.Epoch, r.receipts).(*wire.Record_Receipts); ok {
			if p, err := o.open(w.Receipts); err == nil && len(p.signatures) > 0 && slices.Contains(p.reports, r) && o.signed(p) {
				s.Saved, s.Committee, s.Signatures, s.Digests, s.Inclusion, s.Root = true, p.committee, p.signatures, p.digests, w.Receipts, p.root
			}
		}
		if !s.Saved {
			r.receipts, r.placed = 0, 0
			o.pending++
			o.retry(r)
		}
	}
	s.Attempt, _ = o.Attempt(item, s.Committee)
	s.Members = o.Layout.Members(s.Committee)
	return s, true
}
