package play

import (
	"fmt"

	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

// damage is what the faults so far have left broken.
type damage struct {
	killed, paused []bool
	sides          [][]int // of the partition, if there is one
}

func (d *damage) note(line trace.Line) {
	for _, peer := range line.Peers {
		switch line.Fault {
		case trace.Kill, trace.Restart, trace.Wipe:
			d.killed[peer], d.paused[peer] = line.Fault == trace.Kill, false
		case trace.Pause, trace.Resume:
			d.paused[peer] = line.Fault == trace.Pause && !d.killed[peer]
		}
	}
	if line.Fault == trace.Partition || line.Fault == trace.Heal {
		d.sides = line.Sides
	}
}

// repairs returns the faults that undo the damage.
func (d *damage) repairs() []trace.Line {
	var lines []trace.Line
	if len(d.sides) > 0 {
		lines = append(lines, trace.Line{Fault: trace.Heal})
	}
	if peers := marked(d.paused); len(peers) > 0 {
		lines = append(lines, trace.Line{Fault: trace.Resume, Peers: peers})
	}
	if peers := marked(d.killed); len(peers) > 0 {
		lines = append(lines, trace.Line{Fault: trace.Restart, Peers: peers})
	}
	return lines
}

func marked(marks []bool) (peers []int) {
	for peer, set := range marks {
		if set {
			peers = append(peers, peer)
		}
	}
	return peers
}

// schedule queues a fault or an attack. They take effect in order, on a task
// of their own, so that a slow one does not hold back the mail.
func (p *player) schedule(line trace.Line) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.events = append(p.events, line); len(p.events) == 1 {
		p.net.Go(func() { p.runEvents(line) })
	}
}

func (p *player) runEvents(line trace.Line) {
	for more := true; more; {
		if line.Attack != "" {
			p.attack(line)
		} else {
			p.fault(line)
		}
		p.mu.Lock()
		p.events = p.events[1:]
		if more = len(p.events) > 0; more {
			line = p.events[0]
		}
		p.mu.Unlock()
	}
}

func (p *player) attack(line trace.Line) {
	record := history.Attack{At: p.net.Now(), Kind: line.Attack, By: line.By, Victims: line.Victims, Count: line.Count, Shared: line.Shared}
	if line.Item != "" {
		s := p.subject("", line.Item)
		record.Item = s.Item
		p.remember(&p.subjects.attacked, holding{subject: s})
	}
	p.rec.Attack(record)
	if err := p.net.Attack(line); err != nil {
		p.fail(fmt.Errorf("starting the %s attack of t=%v: %w", line.Attack, line.T, err))
	}
}

func (p *player) fault(line trace.Line) {
	if err := p.impose(line); err != nil {
		p.fail(fmt.Errorf("imposing a %s at t=%.1f: %w", line.Fault, p.net.Now().Seconds(), err))
	}
}

func (p *player) impose(line trace.Line) error {
	if line.Fault == trace.Roster {
		return p.changeRoster(line)
	}
	if line.Fault != trace.Partition && line.Fault != trace.Heal {
		line.Peers = p.local(line.Peers)
		if len(line.Peers) == 0 {
			return nil
		}
	}
	began := p.net.Now()
	if err := p.net.Fault(line); err != nil {
		return err
	}
	p.rec.Fault(history.Fault{Began: began, Done: p.net.Now(), Kind: line.Fault, Peers: line.Peers, Sides: line.Sides})
	p.mu.Lock()
	defer p.mu.Unlock()
	p.damage.note(line)
	for _, peer := range line.Peers {
		p.mail[peer].killed.Store(p.damage.killed[peer])
	}
	return nil
}
