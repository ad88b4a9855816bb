package scale

import (
	"time"

	"tallyfold.org/tallyfold/internal/lab/scale/props"
	"tallyfold.org/tallyfold/internal/wire"
)

// account is what one node has done in an epoch.
type account struct {
	committee int
	// bytes are those received. Pulses are left out, as extras send fewer frames than peers would.
	bytes             [ledgers]int64
	carried           int64 // replies, which go round the node
	fakes             int64 // the part of the parcels that lying neighbours flooded it with
	frames            int   // sent
	syncs             int
	ticks, staleTicks int
	sums              props.Sums
	computing         time.Duration
}

type ledger int

const (
	editionBytes ledger = iota
	bundleBytes
	juryBytes
	parcelBytes
	ledgers
)

// book is what all peers have done in an epoch.
type book struct {
	accounts []account
	parcels  map[consignment]int64
	// busiestExtra is the most bytes that reached an honest peer that is no node.
	busiestExtra int64
	// receiptChecks is the signatures that reporters have checked on receipts.
	receiptChecks int
}

func (n *node) countReceived(frame []byte) {
	_ = wire.Each(frame, func(k wire.Kind, encoded []byte) error { // The node will say if it is malformed.
		l, size := juryBytes, int64(len(encoded)+1)
		switch m := k.(type) {
		case *wire.Message_Pulse, *wire.Message_Beacon:
			return nil
		case *wire.Message_Parcel:
			l = parcelBytes
			n.parcels[n.w.consignment(m.Parcel)] += size
		case *wire.Message_Bundle, *wire.Message_Seal:
			l = bundleBytes
		case *wire.Message_Notice:
			l = ledgerOf(m.Notice.Topic)
		case *wire.Message_Offer:
			l = ledgerOf(m.Offer.Topic)
		case *wire.Message_Ask:
			l = ledgerOf(m.Ask.Topic)
		}
		n.account.bytes[l] += size
		return nil
	})
}

func ledgerOf(topic wire.Topic) ledger {
	switch topic {
	case wire.Topic_TOPIC_EDITIONS:
		return editionBytes
	case wire.Topic_TOPIC_BUNDLES:
		return bundleBytes
	}
	return juryBytes
}

// closeBook ends an epoch's accounts, and starts the next one's.
func (w *world) closeBook() {
	b := book{parcels: map[consignment]int64{}}
	for _, s := range w.shards {
		for _, n := range s.nodes {
			a := n.account
			a.committee, a.sums, a.carried = n.committee, n.signer.Sums, w.carried[n.id].Swap(0)
			b.accounts, n.account, n.signer.Sums = append(b.accounts, a), account{}, props.Sums{}
		}
		for c, bytes := range s.parcels {
			b.parcels[c] += bytes
		}
		clear(s.parcels)
		b.receiptChecks, s.sums.Sums = b.receiptChecks+s.sums.Batched, props.Sums{}
	}
	for i := range w.carried {
		b.busiestExtra = max(b.busiestExtra, w.carried[i].Swap(0))
	}
	w.books = append(w.books, b)
}
