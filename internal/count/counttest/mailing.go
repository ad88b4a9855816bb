package counttest

import (
	"fmt"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/lab/mailing"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// Mailing is one body, of which a domain signs a copy for each subscriber.
type Mailing = mailing.Mailing

// NewMailing returns a different one for each number, with the shortest excerpts.
func NewMailing(n int) Mailing {
	m := mailing.New(fmt.Append(nil, n))
	m.Padding = 0
	return m
}

// Copy returns a holder's true report of a subscriber's copy, signed and seen at the start of an epoch.
func (w *World) Copy(m Mailing, subscriber int, epoch uint64, holder roster.ID) evidence.Report {
	at := w.Genesis.StartOf(epoch)
	signed := evidence.NewDKIM(w.Net, w.Keys[holder], m.Item.Fingerprint(), m.Excerpt(subscriber, at), holder, at)
	return evidence.Report{Item: m.Item, Holder: holder, Evidence: signed}
}
