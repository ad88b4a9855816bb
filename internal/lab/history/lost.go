package history

import (
	"cmp"
	"errors"
	"io"
	"math"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/trace"
)

// findLosses returns a Loss for each machine that has no record which reaches the end of the
// watch. If no machine got that far the whole run was cut short, and only the missing are lost.
func findLosses(parts []*History) []Loss {
	head, peers := parts[0].Header, 0
	lastHeard, finished := map[int]Time{}, map[int]bool{}
	for _, part := range parts {
		machine := part.Header.Machine
		peers = max(peers, part.Peers())
		part.EachAnswer(func(a *Answer) { lastHeard[machine] = max(lastHeard[machine], a.Received) })
		if part.Watched > 0 {
			finished[machine] = true
		}
	}
	var losses []Loss
	for machine := range head.Machines {
		from, heard := lastHeard[machine]
		if finished[machine] || heard && len(finished) == 0 {
			continue
		}
		loss := Loss{From: from}
		if !heard {
			loss.From = math.MinInt64
		}
		for peer := machine; peer < peers; peer += head.Machines {
			loss.Peers = append(loss.Peers, peer)
		}
		losses = append(losses, loss)
	}
	return losses
}

// AddLostMail reads from the run's trace what the peers of lost machines may have been
// delivered. Whatever their records do not show as accepted becomes a Post of unknown fate.
func (h *History) AddLostMail(lines *trace.Reader) error {
	head := h.Header
	if t := lines.Header; t.Nodes != head.Nodes || t.Name != head.Name || t.Epochs != head.Epochs || !slices.Equal(t.Liars, head.Liars) {
		return errors.New("that is not the trace that this run played")
	}
	if err := lines.Header.Serves(trace.Share{}); err != nil {
		return err
	}
	doubts := h.newDoubts()
	for {
		line, err := lines.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, peer := range line.To {
			doubts.add(line, peer)
		}
	}
}

// doubts adds a history's Posts of unknown fate.
type doubts struct {
	*History
	losses   map[int]*Loss // by peer
	ids      map[Item]ItemID
	accepted map[receiver]bool
}

type receiver struct {
	peer int
	item ItemID
}

func (h *History) newDoubts() *doubts {
	d := &doubts{History: h, losses: map[int]*Loss{}, ids: map[Item]ItemID{}, accepted: map[receiver]bool{}}
	for i := range h.Losses {
		h.Losses[i].MailKnown = true
		for _, peer := range h.Losses[i].Peers {
			d.losses[peer] = &h.Losses[i]
		}
	}
	for id, item := range h.Items {
		d.ids[item] = ItemID(id)
	}
	for _, post := range h.Posts {
		if d.losses[post.Peer] == nil {
			continue
		}
		for _, id := range post.Accepted {
			d.accepted[receiver{post.Peer, id}] = true
		}
	}
	return d
}

func (d *doubts) add(line trace.Line, peer int) {
	loss := d.losses[peer]
	if loss == nil {
		return
	}
	if line.Aimed { // The trace does not say which fingerprint was found.
		loss.MailKnown = false
	}
	// An item that no record names was listed nowhere, and cannot bear on a verdict.
	id, named := d.ids[Item{cmp.Or(line.Scheme, d.Header.Scheme), line.Deliver}]
	if named && !d.accepted[receiver{peer, id}] {
		unknown := Answer{Peer: peer, Sent: line.At(), Received: max(line.At(), d.Watched)}
		d.Posts = append(d.Posts, Post{Answer: unknown, Others: []ItemID{id}})
	}
}
