package history

import (
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/trace"
)

func TestTheMailOfLostPeersIsInDoubt(t *testing.T) {
	first, second := strings.Repeat("1", 32), strings.Repeat("2", 32)
	h := &History{
		Header: Header{Nodes: 2, Epochs: 1, Scheme: "stamp"}, Watched: 30 * time.Second,
		Items:  []Item{{"stamp", first}, {"stamp", second}},
		Posts:  []Post{{Answer: Answer{Peer: 1}, Accepted: []ItemID{0}}},
		Losses: []Loss{{Peers: []int{1}}},
	}
	lines, err := trace.NewReader(strings.NewReader(`{"nodes": 2, "epoch": 10, "epochs": 1, "popular": 0.5, "rare": 0.2}
{"t": 1, "deliver": "` + first + `", "to": [0, 1]}
{"t": 2, "deliver": "` + second + `", "to": [0, 1]}`))
	if err == nil {
		err = h.AddLostMail(lines)
	}
	if err != nil {
		t.Fatal(err)
	}
	want := Answer{Peer: 1, Sent: 2 * time.Second, Received: h.Watched}
	if added := h.Posts[1:]; len(added) != 1 || added[0].Answer != want || added[0].Others[0] != 1 || !h.Losses[0].MailKnown {
		t.Errorf("added %+v; want only the lost peer's second message", added)
	}
}

// An earlier date would excuse what its peers did while it ran.
func TestAMachineIsLostFromItsLastAnswer(t *testing.T) {
	finished := &History{Header: Header{Nodes: 2, Machines: 2}, Watched: 30 * time.Second}
	cutShort := &History{
		Header: Header{Nodes: 2, Machines: 2, Machine: 1},
		Lists:  []List{{Answer: Answer{Peer: 1, Received: 7 * time.Second}}, {Answer: Answer{Peer: 1, Received: 5 * time.Second}}},
	}
	if losses := findLosses([]*History{finished, cutShort}); len(losses) != 1 || losses[0].From != 7*time.Second {
		t.Errorf("%+v; want one loss, from 7 s", losses)
	}
}
