package sim

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
	"tallyfold.org/tallyfold/internal/mail/replay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/remember"
)

// A corpus spans years. So an hour of it is played as an epoch of ten seconds, and each campaign is moved by whole weeks into the first.
const corpusEpoch, corpusRelays = 10.0, 7

func played(d time.Duration) float64 { return d.Hours() * corpusEpoch }

// spells cuts campaigns wherever nothing is left of the copies before.
func spells(messages []*replay.Message) (all []replay.Campaign) {
	counted := slices.DeleteFunc(slices.Clone(messages), func(m *replay.Message) bool { return m.Outcome > replay.Marked })
	for _, c := range replay.Campaigns(counted, 1) {
		for i, m := range c {
			if i == 0 || m.Arrived.Sub(c[i-1].Arrived) > max(roster.MaxWindow, remember.MaxAge)+24*time.Hour {
				all = append(all, nil)
			}
			all[len(all)-1] = append(all[len(all)-1], m)
		}
	}
	return all
}

// playSpells returns how many copies come to a relay that has listed their key, and would still remember that.
func playSpells(t *testing.T, all []replay.Campaign, copies int, relayOf func(spell, copy int) int) (marked int) {
	hs := &hardship{header: trace.Header{
		Nodes: corpusRelays, Epoch: corpusEpoch, Window: played(roster.MaxWindow),
		Popular: float64(copies+1) / corpusRelays, Rare: 1.0 / corpusRelays, Schemes: []string{"claim"},
	}}
	for number, c := range all {
		at := 0.0
		for i, m := range c {
			// Copies that came seconds apart keep that distance, since a listing and its lease take real time.
			soonest := at + min(m.Arrived.Sub(c[max(0, i-1)].Arrived), 3*time.Second+params.Firm+params.HeadSpread).Seconds()
			at = max(soonest, played(m.Arrived.Sub(c[0].Arrived.Truncate(roster.MaxWindow))))
			hs.add(trace.Line{T: at, Deliver: fmt.Sprintf("%040x", number), To: []int{relayOf(number, i)}})
		}
		hs.header.Epochs = max(hs.header.Epochs, int(at/corpusEpoch)+1)
	}
	h, _ := hs.run(t)
	type sighting struct {
		fingerprint string
		peer        int
	}
	shown := map[sighting][]history.Time{}
	for _, l := range h.Lists {
		for _, id := range l.Entries {
			if e := h.Entries[id]; e.Count > 0 {
				s := sighting{h.Items[e.Item].Fingerprint, l.Peer}
				shown[s] = append(shown[s], l.Received)
			}
		}
	}
	for _, l := range hs.lines {
		if slices.ContainsFunc(shown[sighting{l.Deliver, l.To[0]}], func(at history.Time) bool {
			return at.Seconds() < l.T && l.T <= at.Seconds()+played(remember.MaxAge)
		}) {
			marked++
		}
	}
	t.Logf("%d copies in %d epochs", len(hs.lines), hs.header.Epochs)
	return marked
}

func TestACorpusIsMarkedAsReplaySays(t *testing.T) {
	corpus := os.Getenv("TALLYFOLD_CORPUS")
	if corpus == "" {
		t.Skip("set TALLYFOLD_CORPUS to a folder of mail, such as that of `make out/sa`")
	}
	var messages []*replay.Message
	if err := mailbox.Walk(corpus, func(m mailbox.Message) error { messages = append(messages, replay.Read(m)); return nil }); err != nil {
		t.Fatal(err)
	}
	cases, random := 0, rand.New(rand.NewPCG(1, 1))
	for _, copies := range []int{replay.NetworkCopies, 2} { // A small corpus has few campaigns of more than four.
		replay.Run(messages, replay.Rule{Copies: copies, Window: roster.MaxWindow})
		predicted := replay.Count(messages, replay.Marked)
		inTurn := playSpells(t, spells(messages), copies, func(spell, copy int) int { return (spell + copy) % corpusRelays })
		atRandom := playSpells(t, spells(messages), copies, func(int, int) int { return random.IntN(corpusRelays) })
		t.Logf("from %d copies, replay marks %d of %d messages. The network marks %d if each copy is another relay's, as replay supposes, and %d if relays are drawn at random",
			copies, predicted, len(messages), inTurn, atRandom)
		if cases += predicted; 10*inTurn < 9*predicted || 10*inTurn > 11*predicted {
			t.Error("those are over a tenth apart")
		}
	}
	needCases(t, "marks", cases, 20)
}
