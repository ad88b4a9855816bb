package demo

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/lab/trace"
)

// floodCount is how many items each liar makes up in an epoch: 33 a second.
const floodCount = 33 * int(epoch/time.Second)

// startCampaign sends one spam to every relay.
func (s *stage) startCampaign() error {
	return s.launch(campaign, len(s.nodes), campaignLasts, "%s begins, and will reach all %d relays in turn.")
}

// sendNewsletter sends a message to as many relays as can have it, and not make it popular even with all the liars' claims.
func (s *stage) sendNewsletter() error {
	return s.launch(newsletter, s.rare(), 0, "%s reaches only %d of the relays.")
}

func (s *stage) rare() int { return max(1, s.threshold-1-len(s.liars)) }

func (s *stage) launch(kind string, copies int, lasts time.Duration, news string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.ContainsFunc(s.messages, func(m *message) bool { return m.Kind == kind && m.Spreading }) {
		return errors.New("the last one is still on its way")
	}
	m := s.follow(kind)
	if s.lying {
		if err := s.attack(m); err != nil {
			return err
		}
	}
	s.note(news, m.Name, copies)
	s.tasks.Go(func() { s.spread(m, rand.Perm(len(s.nodes))[:copies], lasts) })
	return nil
}

// attack has the liars work for the wrong verdict on a message.
func (s *stage) attack(m *message) error {
	line := trace.Line{Attack: trace.Bury, Item: m.Fingerprint, By: s.liars}
	if m.Kind == newsletter {
		line.Attack = trace.Frame
	}
	return s.cluster.Attack(line)
}

// lie turns a third of the relays, for good: as in a trace, attacks do not end.
func (s *stage) lie() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lying {
		return errors.New("they are lying already")
	}
	s.lying = true
	err := s.cluster.Attack(trace.Line{Attack: trace.Flood, Count: floodCount, Shared: true, By: s.liars})
	for _, m := range s.messages {
		err = errors.Join(err, s.attack(m))
	}
	for _, i := range s.liars {
		s.peers[i].Lying = true
	}
	s.note("%d relays turn liar. They bury campaigns, claim newsletters, and flood the rest with made-up items.", len(s.liars))
	return err
}

// cut parts the last quarter of the relays from the others.
func (s *stage) cut() error {
	kept := len(s.nodes) - len(s.nodes)/4
	return s.partition(kept, "The network is cut: a quarter of the relays silently lose all packets to and from the rest.")
}

func (s *stage) heal() error { return s.partition(len(s.nodes), "The network is healed.") }

// partition keeps so many relays on the main side.
func (s *stage) partition(kept int, news string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	var sides [][]int
	if kept < len(s.nodes) {
		all := make([]int, len(s.nodes))
		for i := range all {
			all[i] = i
		}
		sides = [][]int{all[:kept], all[kept:]}
	}
	if err := s.cluster.Partition(sides); err != nil {
		return err
	}
	for i := range s.peers {
		s.peers[i].Cut = i >= kept
	}
	s.note("%s", news)
	return nil
}
