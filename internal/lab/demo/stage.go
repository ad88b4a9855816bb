package demo

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/rules"
)

// Beyond these the oldest is forgotten.
const maxMessages, maxEvents = 4, 40

// The values of peer.State.
const current, stale, down = "current", "stale", "down"

// scene is all that is known of the network at one moment.
type scene struct {
	Peers     []peer    `json:"peers"`
	Messages  []message `json:"messages"` // Oldest first, as are the events.
	Events    []event   `json:"events"`
	Epoch     uint64    `json:"epoch"`
	Threshold int       `json:"threshold"`
	Delivered int64     `json:"delivered"`
}

type peer struct {
	Page  string `json:"page"`
	State string `json:"state"`
	Lying bool   `json:"lying"`
	Cut   bool   `json:"cut"`
}

type event struct {
	Seconds float64 `json:"seconds"`
	Text    string  `json:"text"`
}

// stage is the running network, as the story and the live view share it.
type stage struct {
	*relays
	cluster   *cluster.Cluster
	liars     []int // They follow the protocol until they are told not to.
	threshold int   // So many claims make a message popular.
	began     time.Time

	ctx   context.Context // Ends the tasks.
	tasks sync.WaitGroup

	mu       sync.Mutex
	lying    bool
	peers    []peer
	messages []*message
	sent     map[string]int // How many messages of each kind.
	events   []event
	epoch    uint64
}

func newStage(ctx context.Context, c *cluster.Cluster, h trace.Header) *stage {
	s := &stage{
		relays: newRelays(c, h.Nodes), cluster: c, liars: h.Liars, threshold: rules.Bar(c.Genesis(), c.Roster()),
		began: time.Now(), ctx: ctx, sent: map[string]int{},
	}
	for i := range h.Nodes {
		s.peers = append(s.peers, peer{Page: c.API(i) + "/", State: current})
	}
	return s
}

// watch keeps asking every relay about every message.
func (s *stage) watch() {
	for sleepUntil(s.ctx, time.Now().Add(frameEvery)) == nil {
		s.mu.Lock()
		messages := slices.Clone(s.messages)
		s.mu.Unlock()
		fingerprints := []string{}
		for _, m := range messages {
			fingerprints = append(fingerprints, m.Fingerprint)
		}
		s.record(messages, s.ask(s.ctx, fingerprints))
	}
}

func (s *stage) record(messages []*message, answers []client.Results) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, answer := range answers {
		s.epoch, s.peers[i].State = max(s.epoch, answer.Epoch), stateOf(answer.Standing)
		for j, m := range messages {
			var verdict client.Verdict
			if j < len(answer.Results) {
				verdict = answer.Results[j].Verdict
			}
			m.Listed[i], m.Count = scores(verdict), max(m.Count, verdict.Count)
			m.Reported = m.Reported || verdict.Status == client.Reported
		}
	}
	for _, m := range messages {
		if m.FlaggedAfter == 0 && !m.crossed.IsZero() && s.flaggedEverywhere(m) {
			m.FlaggedAfter = time.Since(m.crossed).Seconds()
			s.note("%s is flagged by every honest relay in reach, %.1f s after %d relays had it.", m.Name, m.FlaggedAfter, s.threshold)
		}
	}
}

func stateOf(s client.Standing) string {
	switch {
	case s.Stale:
		return stale
	case s.Epoch == 0:
		return down
	}
	return current
}

// flaggedEverywhere leaves out the peers to which promise 1 does not apply. The caller holds mu.
func (s *stage) flaggedEverywhere(m *message) bool {
	for i, p := range s.peers {
		if !m.Listed[i] && !p.Lying && !p.Cut && p.State != down {
			return false
		}
	}
	return howMany(m.Listed) > 0
}

// note adds an event. The caller holds mu.
func (s *stage) note(format string, args ...any) {
	s.events = keepLast(maxEvents, append(s.events, event{time.Since(s.began).Seconds(), fmt.Sprintf(format, args...)}))
}

func keepLast[T any](n int, all []T) []T { return slices.Delete(all, 0, max(0, len(all)-n)) }

// scene returns a copy, which the caller may keep.
func (s *stage) scene() scene {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := scene{
		Peers: slices.Clone(s.peers), Messages: []message{}, Events: append([]event{}, s.events...),
		Epoch: s.epoch, Threshold: s.threshold, Delivered: s.delivered.Load(),
	}
	for _, m := range s.messages {
		now.Messages = append(now.Messages, m.copy())
	}
	return now
}
