package plane_test

import (
	"bytes"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// traffic returns a world, and two messages of each kind that peer 1 has sent peer 0 in it.
func traffic(t *testing.T) (*world, []wire.Message) {
	w := newWorld(t, 5, 1, shape(5, 1))
	var sent []wire.Message
	seen := map[wire.Kind]int{}
	w.tamper = func(from, to roster.ID, m wire.Message) []wire.Message {
		if from == 1 && to == 0 && seen[m.Kind] < 2 {
			seen[m.Kind]++
			sent = append(sent, m)
		}
		return []wire.Message{m}
	}
	r := w.save(w.item(), 1)
	w.save(r.Item, 0)
	w.wipe(0)
	w.run(2 * time.Second)
	w.tally(0, r.Item)
	w.tally(1, r.Item)
	return w, sent
}

// showing is a Question with the reports that follow it.
type showing struct {
	plane.Question
	reports []evidence.Report
}

func readShowing(body []byte) (s showing, err error) {
	s.Question, s.reports, err = plane.ReadShown(body)
	return s, err
}

func (s showing) Pack() []byte {
	b := s.Question.Pack()
	for _, r := range s.reports {
		b = r.PackHolder(b)
	}
	return b
}

func FuzzMessages(f *testing.F) {
	_, sent := traffic(&testing.T{})
	for _, m := range sent {
		f.Add(m.Encode())
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		m, err := wire.Decode(encoded)
		if err != nil {
			return
		}
		repack(t, m.Body, plane.ReadHello)
		repack(t, m.Body, plane.ReadPage)
		repack(t, m.Body, plane.ReadAck)
		repack(t, m.Body, plane.ReadLevel)
		repack(t, m.Body, plane.ReadNames)
		repack(t, m.Body, plane.ReadBodies)
		repack(t, m.Body, plane.ReadAsk)
		repack(t, m.Body, readShowing)
		repack(t, m.Body, plane.ReadAnswer)
		repack(t, m.Body, plane.ReadItems)

		w := newWorld(t, 5, 1, shape(5, 1))
		w.tamper = func(_, _ roster.ID, m wire.Message) []wire.Message { return []wire.Message{m} }
		if !m.Routed || m.To == 0 {
			w.nodes[0].inbox = append(w.nodes[0].inbox, letter{1, m})
		}
		w.awaitHome(w.save(w.item(), 2), 5*time.Second)
	})
}

// repack checks that whatever can be read has a form that reads the same.
func repack[T interface{ Pack() []byte }](t *testing.T, body []byte, read func([]byte) (T, error)) {
	first, err := read(body)
	if err != nil {
		return
	}
	if second, err := read(first.Pack()); err != nil || !bytes.Equal(first.Pack(), second.Pack()) {
		t.Errorf("%T does not survive packing: %v", first, err)
	}
}
