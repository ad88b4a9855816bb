package clearing

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// attacks set one liar to work.
var attacks = map[string]func(w *town, n *resident){
	"none":   func(*town, *resident) {},
	"silent": func(_ *town, n *resident) { n.say = func([]byte) []byte { return nil } },
	"offer and never give": func(w *town, n *resident) {
		n.say = func(frame []byte) []byte { return map[bool][]byte{true: frame}[frame[1] != giving] }
		n.act = offersPhantoms(w, n)
	},
	"forge": func(w *town, n *resident) {
		n.say = func(frame []byte) []byte {
			if frame[1] != giving || frame[2] != 0 {
				return frame
			}
			forger := w.member(n.id)
			forger.Signer.Member = roster.ID(frame[3])
			p := rulestest.Must(forger.sign(Edition{Roster: 1, Serial: 1 << 62}, []Request{asks(day, "spam").Request}))
			return append(forger.Signer.appendTo([]byte{0, giving}), p.encoded...)
		}
		n.act = offersPhantoms(w, n)
	},
	"change without end": func(w *town, n *resident) {
		n.act = func(func(roster.ID, []byte)) {
			clear(n.served)
			if w.now%(250*time.Millisecond) == 0 {
				p := rulestest.Must(w.member(n.id).sign(Edition{Roster: 1, Serial: 1<<50 + uint64(w.now)}, padded("spam")))
				_ = n.book.Put(p) // It is its own.
			}
		}
	},
	"want without end": func(w *town, n *resident) {
		_ = n.book.Put(rulestest.Must(w.member(n.id).sign(Edition{Roster: 1, Serial: 1 << 50}, padded("spam"))))
		n.act = func(send func(roster.ID, []byte)) {
			if w.now%time.Second == 0 {
				w.connect(n)
			}
			for _, id := range n.neighbours {
				send(id, append([]byte{0, wanting}, bytes.Repeat(Signer{Member: n.id}.appendTo(nil), maxWants)...))
			}
		}
	},
	"garbage": func(_ *town, n *resident) {
		random := rand.NewChaCha8([32]byte{byte(n.id)})
		n.say = func(frame []byte) []byte {
			frame = append(slices.Clone(frame), 0)
			_, _ = random.Read(frame[1+int(random.Uint64()%uint64(len(frame)-1)):])
			return frame
		}
	},
}

// padded nearly fills a plea's bytes.
func padded(name string) []Request {
	r := asks(day, name).Request
	r.Reason = fmt.Sprintf("%200s", "")
	return slices.Repeat([]Request{r}, 138)
}

// offersPhantoms is first to offer each honest member's next edition.
func offersPhantoms(w *town, n *resident) func(func(roster.ID, []byte)) {
	return func(send func(roster.ID, []byte)) {
		if w.now%time.Second != 0 {
			return
		}
		frame := newOffering(whole)
		for _, other := range w.nodes {
			frame = appendOffer(frame, Signer{Member: other.id}, Edition{Roster: 1, Serial: 1<<60 + uint64(w.now)})
		}
		for _, id := range n.neighbours {
			send(id, frame)
		}
	}
}

func TestAThirdOfLiarsClearNothingAndHoldNothingUp(t *testing.T) {
	for name, attack := range attacks {
		for _, members := range []int{7, 16} {
			t.Run(fmt.Sprint(name, "/", members), func(t *testing.T) {
				w := newTown(t, members)
				liars := w.corrupt()
				for _, n := range liars {
					plead(t, n.book, w.member(n.id), asks(day, "spam"), asks(2*day, "spam", "again"), asks(day, "again", "twice"))
					attack(w, n)
				}
				plead(t, liars[0].book, w.authority(0), asks(day, "spam"))
				w.run(30 * time.Second) // The bursts are spent.

				received, sent := w.traffic(time.Minute)
				if most := 100_000 + len(liars)*servePace.perSecond; max(received, sent) > most {
					t.Errorf("an honest node receives %d bytes a second, and sends %d; want at most %d", received, sent, most)
				}
				w.askEnough(asks(day, "news"))
				took := w.await("news", true, 3*time.Second)
				plead(t, w.nodes[0].book, w.member(0), undoes("news"))
				w.await("news", false, 3*time.Second)
				w.await("spam", false, 0)
				w.wipe(w.nodes[1])
				t.Logf("cleared in %v, wiped and back in %v; %d bytes a second in, %d out", took, w.await("news", false, 5*time.Second), received, sent)
			})
		}
	}
}

// The others must take all that from node 0, and so spend what it will send them.
func TestLiarsWhoFeedOneNodeDoNotHoldUpItsOwnPlea(t *testing.T) {
	w := newTown(t, 4)
	w.askEnough(asks(day, "news"))
	fed, large := w.nodes[0].book, slices.Repeat(padded("spam"), authorityShares)
	for serial := range uint64(100) {
		if err := fed.Put(rulestest.Must(w.authority(0).sign(Edition{Roster: 1, Serial: serial}, large))); err != nil {
			t.Fatal(err)
		}
		w.run(time.Second)
		plead(t, fed, w.member(0), Change{asks(day, "news").Request, serial%2 == 0})
		w.await("news", serial%2 == 1, 3*time.Second)
		w.run(6 * time.Second)
	}
}

func TestNothingIsSentWhileNoPleaChanges(t *testing.T) {
	w := newTown(t, 7)
	w.askEnough(asks(day, "news"))
	w.await("news", true, time.Second)
	w.run(time.Second)
	if received, sent := w.traffic(time.Second); received+sent > 0 || len(w.nodes[0].busy) > 0 {
		t.Errorf("%d bytes in, %d out, and %d links are seen to", received, sent, len(w.nodes[0].busy))
	}
}

func TestAllNodesKeepTheSameOfTwoPleasThatAreNumberedAlike(t *testing.T) {
	w := newTown(t, 7)
	for i, name := range []string{"one", "other"} {
		p := rulestest.Must(w.member(6).sign(Edition{Roster: 1, Serial: 1}, []Request{asks(day, name).Request}))
		if err := w.nodes[i].book.Put(p); err != nil {
			t.Fatal(err)
		}
	}
	w.run(2 * time.Second)
	for _, n := range w.nodes {
		if got, want := n.book.edition(Signer{Member: 6}), w.nodes[0].book.edition(Signer{Member: 6}); got != want {
			t.Errorf("node %d has %x, and node 0 %x", n.id, got.Digest, want.Digest)
		}
	}
}

// neverWrong ticks until a node is no longer behind, by when it must have the clearing.
func neverWrong(t *testing.T, w *town, n *resident) {
	t.Helper()
	for end := w.now + 5*time.Second; n.Behind() && w.now < end; {
		w.tick()
	}
	if n.Behind() || !n.book.Cleared([]byte(key("news"))) {
		t.Errorf("node %d is behind: %v; it has the clearing: %v", n.id, n.Behind(), n.book.Cleared([]byte(key("news"))))
	}
}

func TestANodeThatComesBackIsBehindUntilItHasTheClearings(t *testing.T) {
	for name, away := range map[string]func(w *town, n *resident, meanwhile func()){
		"wiped": func(w *town, n *resident, meanwhile func()) { meanwhile(); w.wipe(n) },
		"wiped with a neighbour, beside liars who say that there is nothing": func(w *town, n *resident, meanwhile func()) {
			meanwhile()
			for _, liar := range w.corrupt() {
				liar.say = func(frame []byte) []byte { return newOffering(whole) }
			}
			w.wipe(w.nodes[3])
			w.wipe(n)
		},
		"cut off": func(w *town, n *resident, meanwhile func()) {
			w.disconnect(n)
			n.cutOff = true
			meanwhile()
			w.connect(n)
			n.cutOff = false
		},
		"paused, with its links up": func(w *town, n *resident, meanwhile func()) {
			var waiting []letter
			for _, other := range w.nodes[:3] {
				plead(t, other.book, w.member(other.id), asks(day, "news"))
			}
			for range 20 {
				w.tick()
				waiting, n.inbox = append(waiting, n.inbox...), nil
			}
			n.inbox, n.cutOff = waiting, true
			w.tick()
			n.cutOff = false
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t, 7)
			w.await("news", false, time.Second)
			away(w, w.nodes[4], func() { w.askEnough(asks(day, "news")); w.run(time.Second) })
			neverWrong(t, w, w.nodes[4])
		})
	}
}

func TestAPleaUnderARosterThatHasYetToComeWaitsForIt(t *testing.T) {
	w := newTown(t, 7)
	w.next()
	for _, n := range w.nodes[:6] {
		n.book.SetVoices(w.voices())
	}
	w.askEnough(asks(day, "news"))
	w.run(time.Second)
	late := w.nodes[6]
	w.wipe(late)
	if w.run(time.Minute); !late.Behind() {
		t.Error("it answers without the pleas")
	}
	late.book.SetVoices(w.voices())
	neverWrong(t, w, late)
}

func TestANeighbourThatGivesLessThanItOfferedIsLeftToRest(t *testing.T) {
	w, asked := newTown(t, 4), 0
	w.run(time.Second)
	liar := w.corrupt()[0]
	liar.act = offersPhantoms(w, liar)
	liar.say = func(frame []byte) []byte { asked++; return frame }
	if w.run(rest); asked == 0 || asked > 3*4 {
		t.Errorf("three nodes have asked it for %d pleas of four members", asked)
	}
}

func TestALinksOffersAreBounded(t *testing.T) {
	w := newTown(t, 4)
	w.run(time.Second)
	frame := newOffering(whole)
	for id := range roster.ID(2 * maxOffers) {
		frame = appendOffer(frame, Signer{Member: id}, Edition{Roster: 9})
	}
	err := w.nodes[0].Receive(w.now, 1, frame)
	if l := w.nodes[0].links[1]; err == nil || len(l.offers) != maxOffers || len(l.queue) != maxOffers {
		t.Errorf("%d offers wait, %d in the queue: %v", len(l.offers), len(l.queue), err)
	}
}

func TestAFollowerCanPutNothingIn(t *testing.T) {
	w, follower := newTown(t, 4), roster.ID(1<<30)
	n, p := w.nodes[0], rulestest.Must(w.member(1).Revise(nil, start, asks(day, "news")))
	n.LinkUp(follower)
	n.Tick(w.now, false, func(roster.ID, []byte) {})
	for _, frame := range [][]byte{appendOffer(newOffering(whole), p.Signer, p.Edition), append(p.Signer.appendTo([]byte{0, giving}), p.encoded...)} {
		if err := n.Receive(w.now, follower, frame); err == nil || n.book.Plea(p.Signer) != nil {
			t.Errorf("frame %d was taken", frame[1])
		}
	}
}

func FuzzReceive(f *testing.F) {
	r := newRealm(4)
	p, voices := rulestest.Must(r.member(1).Revise(nil, start, asks(day, "news"))), r.voices()
	offer := appendOffer(newOffering(whole), p.Signer, p.Edition)
	f.Add(offer[1:])
	f.Add(p.Signer.appendTo([]byte{wanting}))
	f.Add(append(p.Signer.appendTo([]byte{giving}), p.encoded...))
	f.Fuzz(func(t *testing.T, frame []byte) {
		x := NewExchange(r.net, NewBook(voices, start))
		x.SetNeighbours(0, []roster.ID{1})
		x.LinkUp(1)
		for _, frame := range [][]byte{{0, greeting}, offer, append([]byte{0}, frame...)} {
			_ = x.Receive(0, 1, frame)
			x.Tick(0, false, func(roster.ID, []byte) {})
		}
		if l := x.links[1]; len(l.offers) != len(l.queue)+len(l.awaited) || l.owed > len(l.offers) || l.owed < 0 {
			t.Errorf("%d offers, %d queued, %d awaited, %d owed", len(l.offers), len(l.queue), len(l.awaited), l.owed)
		}
	})
}

// BenchmarkSpread gives the virtual time from the last request that a clearing needs until every honest node has it.
func BenchmarkSpread(b *testing.B) {
	for _, members := range []int{7, 100, 1000} {
		for _, name := range []string{"none", "silent", "offer and never give"} {
			b.Run(fmt.Sprint(members, "/", name), func(b *testing.B) {
				for b.Loop() {
					w := newTown(b, members)
					for _, n := range w.corrupt() {
						attacks[name](w, n)
					}
					w.run(time.Second)
					w.askEnough(asks(day, "news", "a", "b", "c", "d", "e", "f"))
					b.ReportMetric(w.await("news", true, time.Minute).Seconds(), "s-all-at-once")
					w.run(time.Second)
					b.ReportMetric(float64(w.nodes[0].sent)/1000, "kB-sent")
					plead(b, w.nodes[0].book, w.member(0), undoes("news"))
					b.ReportMetric(w.await("news", false, time.Minute).Seconds(), "s-last-one")
					w.wipe(w.nodes[1])
					b.ReportMetric(w.await("news", false, time.Minute).Seconds(), "s-wiped")
				}
			})
		}
	}
}

func BenchmarkIdleTick(b *testing.B) {
	w := newTown(b, 100)
	w.askEnough(asks(day, "news"))
	w.run(5 * time.Second)
	for n := w.nodes[0]; b.Loop(); {
		n.book.Advance(start)
		n.Tick(w.now, false, nil)
	}
}

// Each plea takes two seconds to reach one node, as a large one does on the line that a host's followers share.
func TestAPleaThatIsSlowToComeIsNotFetchedFromEveryNeighbour(t *testing.T) {
	w := newTown(t, 13)
	n := w.nodes[12]
	w.disconnect(n)
	plead(t, w.nodes[0].book, w.authority(0), asks(day, "news"))
	w.run(5 * time.Second)
	w.connect(n)
	copies := 0
	for end := w.now + 2*time.Second; w.now < end; w.tick() {
		waiting := len(n.inbox)
		n.inbox = slices.DeleteFunc(n.inbox, func(l letter) bool { return l.frame[1] == giving })
		copies += waiting - len(n.inbox)
	}
	if copies > len(n.neighbours)/2 {
		t.Errorf("%d of its %d neighbours sent it the same plea", copies, len(n.neighbours))
	}
}
