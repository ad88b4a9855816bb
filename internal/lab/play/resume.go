package play

import (
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

// Resumption takes over from a player that died together with its nodes.
type Resumption struct {
	// Earlier is what that player had written down. Its last seconds are missing.
	Earlier *history.History
	// Restarted is when the nodes began to be started again.
	Restarted history.Time
	// Wiped is set if they have lost their disks.
	Wiped bool
}

// past is what a resumed player knows of the trace before its own time.
type past struct {
	until     history.Time
	lastOffer history.Time
	alive     history.Time // the earlier player's last answer
	accepted  map[receiver]bool
	cut       trace.Line // the last partition or heal
}

type receiver struct {
	peer int
	item history.Item
}

// resume records the outage, which began some time after the last answer.
func (p *player) resume(r *Resumption) {
	p.past = past{until: p.net.Now(), lastOffer: -1, accepted: map[receiver]bool{}}
	for _, o := range r.Earlier.Offers {
		p.past.lastOffer = max(p.past.lastOffer, o.At)
	}
	for _, post := range r.Earlier.Posts {
		for _, id := range post.Accepted {
			p.past.accepted[receiver{post.Peer, r.Earlier.Items[id]}] = true
		}
	}
	r.Earlier.EachAnswer(func(a *history.Answer) { p.past.alive = max(p.past.alive, a.Received) })
	var peers []int
	for peer, box := range p.mail {
		if box != nil {
			peers = append(peers, peer)
		}
	}
	p.recordOutage(peers)
}

func (p *player) recordOutage(peers []int) {
	r, back := p.Resume, history.Restart
	if r.Wiped {
		back = history.Wipe
	}
	p.rec.Fault(history.Fault{Began: p.past.alive, Done: r.Restarted, Kind: history.Kill, Peers: peers})
	p.rec.Fault(history.Fault{Began: r.Restarted, Done: p.net.Now(), Kind: back, Peers: peers})
}

// replay plays a line that fell due before the resumption. Attacks and rosters do not end,
// so they begin again; faults at peers are over, now that every node has restarted.
func (p *player) replay(line trace.Line) {
	switch {
	case line.Attack != "" || line.Fault == trace.Roster:
		p.schedule(line)
	case line.Deliver != "":
		p.redeliver(line)
	case line.Fault == trace.Partition || line.Fault == trace.Heal:
		p.past.cut = line
	}
}

// endReplay joins the partition that the other machines have, if they have one.
func (p *player) endReplay() {
	if p.past.cut.Fault == trace.Partition {
		p.schedule(p.past.cut)
		p.past.cut = trace.Line{}
	}
}

// redeliver queues the mail that is not known to have been accepted, as a mail
// server would. It may have been all the same, and the record says so.
func (p *player) redeliver(line trace.Line) {
	to := p.local(line.To)
	if len(to) == 0 {
		return
	}
	s := p.subject(line.Scheme, p.aimed(line).Deliver)
	if line.At() > p.past.lastOffer {
		p.rec.Offer(history.Offer{At: line.At(), Item: s.id, To: to})
	}
	for _, peer := range to {
		if !p.past.accepted[receiver{peer, s.Item}] {
			lost := history.Answer{Peer: peer, Sent: line.At(), Received: p.past.until}
			p.rec.Post(history.Post{Answer: lost, Others: []history.ItemID{s.id}})
			p.queue(p.mail[peer], letter{subject: s})
		}
	}
}
