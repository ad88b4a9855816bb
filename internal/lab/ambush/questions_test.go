package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/core/gossip"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// Three members lie. Each answers with a count of 0, and then with one forged report 8,192 times over. That is 630 kB, which
// takes a link three ticks. The honest members are 200 ms farther from the asker. Nobody is down.
func TestLongAnswersHideNoHolder(t *testing.T) {
	w := newTown(t, 64, 20*time.Second)
	item, home := w.claimAt(0), w.Layout.Members(0)
	liars, outside := home[:3], w.others(2, home)
	holder, asker := outside[0], outside[1]
	w.save(item, holder)
	w.run(5 * time.Second)

	due := map[time.Duration][]func(){}
	after := func(delay time.Duration, from roster.ID, m wire.Message) {
		due[w.elapsed+delay] = append(due[w.elapsed+delay], func() { w.say(from, m, asker) })
	}
	w.acts = func() {
		for _, do := range due[w.elapsed] {
			do()
		}
	}
	w.Tap(func(from, to roster.ID, m wire.Message) bool {
		switch {
		case scene.Answers.Has(m) && to == asker:
			after(200*time.Millisecond, from, m)
			return false
		case !scene.Questions.Has(m) || !slices.Contains(liars, to):
			return true
		case from == asker:
			forged := []evidence.Report{rulestest.Forged(w.ReportAt(item, to, w.wall()))}
			long := w.signedCount(to, m, 0)
			w.say(to, long, asker)
			long.Body = reckoning{Question: rulestest.Must(readQuestion(m.Body)), Reports: slices.Repeat(forged, params.MaxAnswerReports)}.Pack()
			after(150*time.Millisecond, to, long)
		}
		return false
	})
	if got := w.tally(asker, item, 1); !slices.Contains(townHolders(got), holder) {
		t.Errorf("promise 3: a report is saved, and the holders are %v. %d members' counts were taken, of which %d honest; stale: %v",
			townHolders(got), len(got.Tallies), len(townCounts(got, liars)), w.stale(asker))
	}
}

// Liars are a bare majority of the home, and are on the asker's path to each of its honest members, who all have the report.
// The asker has dozens of other neighbours through which it could reach them.
// security.md says of a committee that liars hold: "Its holders, and the list, stay true."
func TestLiarsOnTheAskersPathsHideNoSavedReport(t *testing.T) {
	for name, onPaths := range map[string]bool{"control": false, "liars on the paths": true, "and the twin is down": true} {
		t.Run(name, func(t *testing.T) {
			const home, own = 2, 3
			w := newTown(t, 130, 20*time.Second)
			item, asker := w.claimAt(home), w.Layout.At(own, 0)
			twinDown := name == "and the twin is down"
			for twinDown && w.Assign(item).Committee(1) == own {
				item = w.claimAt(home)
			}
			seats := w.strangers(asker, home)
			seats = seats[:min(len(seats), w.Layout.Size(home)-w.Layout.Majority(home))]
			honest, crew := w.seated(home, seats)
			liars := slices.Clone(crew)
			if carriers, _ := w.seated(own, seats); onPaths {
				liars = append(liars, carriers...)
			}
			w.wantAThirdAtMost(liars)
			holder := w.others(1, w.Layout.Members(home), w.Layout.Members(own))[0]
			w.save(item, holder)
			w.run(6 * time.Second)
			if twinDown {
				w.kill(w.Layout.Members(w.Assign(item).Committee(1))...)
			}

			// Liars in the home sign 0, and send no reports. No liar carries a question to an honest peer, or an honest peer's answer.
			w.Tap(func(from, to roster.ID, m wire.Message) bool {
				switch {
				case !slices.Contains(liars, to):
					return true
				case scene.Answers.Has(m):
					return slices.Contains(liars, m.Origin)
				case !scene.Questions.Has(m):
					return true
				case m.To == to && slices.Contains(crew, to):
					w.say(to, w.signedCount(to, m, 0), from)
					return false
				}
				return slices.Contains(crew, m.To)
			})
			got := w.tally(asker, item, 1)
			if len(got.Tallies) < len(crew) {
				t.Fatalf("setting up: %d members signed, and the liars alone are %d", len(got.Tallies), len(crew))
			}
			if holders := townHolders(got); !w.stale(asker) && !slices.Contains(holders, holder) {
				t.Errorf("peer %d's report had been saved for 6 s, and %d of the home's %d members are honest and up. Peer %d, not stale, gave the holders %v, from %d tallies",
					holder, len(honest), len(got.Committee), asker, holders, len(got.Tallies))
			}
		})
	}
}

// The asker has lost its own paths, and the twin is down. Every via brings it forged answers in each home member's name, as a lying mate of that via can arrange.
func TestForgedAnswersCloseNoDetour(t *testing.T) {
	const home, own = 2, 3
	w := newTown(t, 130, 20*time.Second)
	item, asker := w.claimAt(home), w.Layout.At(own, 0)
	for w.Assign(item).Committee(1) == own {
		item = w.claimAt(home)
	}
	holder := w.others(1, w.Layout.Members(home), w.Layout.Members(own))[0]
	w.save(item, holder)
	w.run(6 * time.Second)
	w.kill(w.Layout.Members(w.Assign(item).Committee(1))...)
	w.Drop(scene.Questions, scene.Not(scene.Detoured))

	nonce := rulestest.Must(w.peers[asker].AskTally(w.now(asker), item, 1))
	forged := reckoning{Question: question{Nonce: nonce, Item: item}, Reports: []evidence.Report{rulestest.Forged(w.ReportAt(item, asker, w.wall()))}}
	for _, via := range w.Layout.Neighbours(asker) {
		for _, member := range w.Layout.Members(home) {
			w.say(via, wire.Message{Kind: wire.Answer, Period: w.Period(1), Body: forged.Pack()}.Along(1, member, asker).Through(via), asker)
		}
	}
	if got := w.answer(asker); !slices.Contains(townHolders(got), holder) {
		t.Errorf("the holders are %v, from %d tallies", townHolders(got), len(got.Tallies))
	}
}

// Nobody lies. Each of 2,500 peers holds an item, so its committees answer with some 50 MB, and the asker can read only a part.
func TestAHotItemsTallyHasEveryHolder(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes over a minute")
	}
	const holders, home = 2500, 2
	w := newTown(t, holders, 20*time.Second)
	item := w.claimAt(home)
	w.deliver(item, w.Roster.IDs()...)
	w.run(6 * time.Second)
	for _, asker := range []roster.ID{w.Layout.At(3, 0), w.Layout.At(0, 1), w.Layout.At(home, 1)} {
		if got := w.tally(asker, item, 1); !got.Majority || got.Count != holders {
			t.Errorf("peer %d has %d reports, and the counts of %d of %d members", asker, len(got.Reports), len(got.Tallies), len(got.Committee))
		}
	}
}

// Lying mates ask about an item that nobody holds, which costs them little. While their questions wait
// for the roll, they claim it. Each question is then owed all those reports.
func TestQuestionsOfAnItemThatGrowsStopNoCount(t *testing.T) {
	w := newTown(t, 64, 20*time.Second)
	item, home := w.claimAt(0), w.Layout.Members(0)
	liars, honest, outside := home[:5], home[5:], w.others(2+16, home)
	w.save(item, outside[0])
	var junk evidence.Item
	asked := 0
	w.Drop(scene.Answers, scene.To(liars...))
	w.acts = func() {
		turn := int(w.elapsed / peer.TickEvery)
		var claims []evidence.Report
		if turn%10 == 0 && junk != "" {
			for _, holder := range slices.Concat(liars, outside[2:]) {
				claims = append(claims, w.ReportAt(junk, holder, w.wall()))
			}
		}
		if junk == "" || claims != nil {
			junk = w.claimAt(0)
		}
		for _, member := range honest {
			place, _ := w.Layout.Place(member)
			for _, liar := range liars {
				w.announce(liar, member, gossip.ID{byte(liar), byte(turn)})
				for range 20 {
					asked++
					q := wire.Message{Kind: wire.Question, Period: w.Period(1), Body: question{Nonce: uint64(asked), Item: junk}.Pack()}
					w.say(liar, q.Along(place.Seat, outside[2], member).Through(liar), member) // On a detour it is not passed on.
				}
			}
			if claims != nil {
				w.say(liars[0], carrying(scene.Shares, w.Period(1), claims...), member)
			}
		}
	}
	w.run(5 * time.Second)
	got := w.tally(outside[1], item, 1)
	if counts := townCounts(got, liars); len(counts) != len(honest) || got.Count != 1 {
		t.Errorf("the count is %d, and the %d honest members signed %v", got.Count, len(honest), counts)
	}
}
