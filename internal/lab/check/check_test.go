package check

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/history"
)

type scene struct {
	name string
	want Verdict
	tell func(*story)
}

func judgeStories(t *testing.T, key Key, scheme string, scenes []scene) {
	for _, sc := range scenes {
		t.Run(sc.name, func(t *testing.T) {
			s := newStory(scheme)
			sc.tell(s)
			res := Run(s.History())
			if got := res.Verdict(key); got != sc.want {
				t.Errorf("%s is %s, want %s\n%v", key, got, sc.want, res.Violations)
			}
		})
	}
}

func TestSaved(t *testing.T) {
	third, majority := []int{1, 2, 3}, []int{1, 80, 81, 82, 83}
	sought := func(members []int, times ...float64) func(*story) {
		return func(s *story) {
			a := history.Audit{Report: s.saved(majority...)}
			for _, t := range times {
				a.Tallies = append(a.Tallies, s.tally(t, 0, members))
			}
			s.Audit(a)
		}
	}
	notKept := func(asked float64, stale bool) func(*story) {
		return func(s *story) {
			refusal := s.tally(asked, 0, nil)
			refusal.Code, refusal.Stale = http.StatusNotFound, stale
			s.Audit(history.Audit{Report: s.saved(majority...), Tallies: []history.Tally{refusal, s.tally(40, 0, nil)}})
		}
	}
	slowSigner := func(asked float64, stale bool) func(*story) {
		return func(s *story) {
			s.fault(6, history.Kill, 0, 1)
			s.fault(7, history.Restart, 1)
			sought(nil, 8)(s)
			s.poll(asked, stale, 1)
		}
	}
	zeroAfterWipe := func(members ...int) func(*story) {
		return func(s *story) {
			s.Report(s.saved(majority...))
			s.fault(6, history.Wipe, members...)
			s.Tally(s.tally(9, 0, committee))
		}
	}
	zeroAfterTurns := func(signerWiped float64) func(*story) {
		return func(s *story) {
			s.Report(s.saved(majority...))
			s.fault(6, history.Wipe, 2, 3, 4)
			s.fault(signerWiped, history.Wipe, 1)
			s.Tally(s.tally(20, 0, committee))
		}
	}
	spoilt := func(spoil func(*history.ReportBody)) func(*story) {
		return func(s *story) { rep := s.saved(majority...); spoil(&rep.Body); s.Report(rep) }
	}
	judgeStories(t, Saved, "stamp", []scene{
		{"it survives", Kept, func(s *story) { s.audit(s.saved(majority...), third, 8, 0) }},
		{"it is lost", Broken, func(s *story) { s.audit(s.saved(majority...), third, 8) }},
		{"its signer has not caught up", Untested, func(s *story) { s.unanswered(s.saved(majority...), third, 7.499) }},
		{"and signs a count of 0 all the same", Broken, func(s *story) { s.audit(s.saved(majority...), third, 7.499) }},
		{"it catches up in time", Untested, slowSigner(17, false)},
		{"too late", Broken, slowSigner(17.001, false)},
		{"never", Broken, slowSigner(30, true)},
		{"under a third crashed", Untested, func(s *story) { s.audit(s.saved(majority...), third[:2], 8, 0) }},
		{"the sender came back", Untested, func(s *story) { s.audit(s.saved(majority...), third, 8, 0); s.fault(7, history.Restart, 0) }},
		{"liars gave every receipt", Untested, func(s *story) { s.audit(s.saved(80, 81, 82, 83, 84), third, 8) }},
		{"the honest signer was wiped", Untested, func(s *story) { s.unanswered(s.saved(majority...), third, 9); s.fault(8, history.Wipe, 1) }},
		{"and then signs a count of 0", Broken, func(s *story) { s.audit(s.saved(majority...), third, 9); s.fault(8, history.Wipe, 1) }},
		{"all but one honest member were wiped", Broken, zeroAfterWipe(1, 2, 3)},
		{"all were, and liars hold the committee", Broken, zeroAfterWipe(1, 2, 3, 4)},
		{"all were, and liars do not", Broken, func(s *story) {
			rep := s.saved(1, 2, 3, 4, 80)
			rep.Body.Committee = []int{1, 2, 3, 4, 5, 80, 81, 82, 83}
			s.Report(rep)
			s.fault(6, history.Wipe, 1, 2, 3, 4, 5)
			s.Tally(s.tally(9, 0, committee))
		}},
		{"all were, the signer too soon after the others", Broken, zeroAfterTurns(15)},
		{"and an epoch after them", Broken, zeroAfterTurns(18)},
		{"a count of 0, asked for before the receipt was seen", Untested, func(s *story) { s.Report(s.saved(majority...)); s.Tally(s.tally(5, 0, committee)) }},
		{"and after", Broken, func(s *story) { s.Report(s.saved(majority...)); s.Tally(s.tally(5.001, 0, committee)) }},
		{"from liars, and members that gave none", Broken, func(s *story) { s.Report(s.saved(majority...)); s.Tally(s.tally(6, 0, committee[1:])) }},
		{"while its honest signer is down", Untested, func(s *story) {
			s.Report(s.saved(majority...))
			s.fault(5.5, history.Kill, 1)
			s.Tally(s.tally(6, 0, committee[1:]))
		}},
		{"from too few, so that it is stale", Untested, func(s *story) { s.Report(s.saved(majority...)); s.Tally(s.tally(6, 0, committee[5:])) }},
		{"liars gave every receipt, and the sender has had an epoch", Broken, func(s *story) { s.Report(s.saved(committee[4:]...)); s.Tally(s.tally(15, 0, committee)) }},
		{"or less", Untested, func(s *story) { s.Report(s.saved(committee[4:]...)); s.Tally(s.tally(14.999, 0, committee)) }},
		{"lost in the last epoch that keeps it", Broken, func(s *story) { s.unanswered(s.saved(majority...), third, 37.999) }},
		{"after that", Untested, func(s *story) { s.unanswered(s.saved(majority...), third, 38) }},
		{"a signer denies it, and then time runs out", Broken, sought(committee, 37, 40)},
		{"its epoch is said not to be kept", Broken, notKept(37, false)},
		{"by a stale peer", Untested, notKept(37, true)},
		{"by a fast clock", Untested, notKept(38, false)},
		{"nobody answers, to the search's end", Broken, sought(nil, 37)},
		{"or for a whole epoch", Broken, sought(nil, 27, 37, 40)},
		{"for less", Untested, sought(nil, 27.001, 37, 40)},
		{"receipts alone", Untested, spoilt(func(*history.ReportBody) {})},
		{"one receipt short", Broken, func(s *story) { s.Report(s.saved(1, 2, 3, 4)) }},
		{"one twice", Broken, func(s *story) { s.Report(s.saved(1, 2, 3, 4, 4)) }},
		{"one from outside", Broken, func(s *story) { s.Report(s.saved(1, 2, 3, 4, 5)) }},
		{"one forged", Broken, spoilt(func(b *history.ReportBody) { b.Receipts[0].Member = 2 })},
		{"a committee cut to fit", Broken, spoilt(func(b *history.ReportBody) { b.Committee = majority })},
		{"another epoch's", Broken, spoilt(func(b *history.ReportBody) { b.ReportEpoch++ })},
		{"another report's", Broken, spoilt(func(b *history.ReportBody) { b.Evidence = nil })},
		{"another leaf's path", Broken, spoilt(func(b *history.ReportBody) { b.Inclusion.Index = 1 })},
		{"a short path", Broken, spoilt(func(b *history.ReportBody) { b.Inclusion.Path = nil })},
	})
}

func TestOnce(t *testing.T) {
	tally := func(count int, members []int, holders ...int) func(*story) {
		return func(s *story) { s.deliver(1, 0, 5, 90); s.Tally(s.tally(8, count, members, holders...)) }
	}
	judgeStories(t, Once, "stamp", []scene{
		{"each once", Kept, tally(3, committee, 0, 5, 90)},
		{"a holder twice", Broken, tally(3, committee, 0, 5, 5)},
		{"a holder that never got it", Broken, tally(3, committee, 0, 5, 91)},
		{"an honest member counts one more", Broken, tally(4, []int{1, 80, 81}, 0)},
		{"liars do", Kept, func(s *story) { s.deliver(1, 0); t := s.tally(8, 4, []int{80, 81}, 0); t.Body.Count = 0; s.Tally(t) }},
		{"and are believed, since they hold the committee", Broken, tally(4, committee[4:], 0)},
		{"a count below the holders", Broken, tally(2, committee, 0, 5, 90)},
		{"a count above them", Broken, tally(3, committee, 0, 5)},
		{"a bare majority", Kept, tally(3, committee[:5], 0, 5, 90)},
		{"one fewer, and not stale", Broken, func(s *story) { s.deliver(1, 0); t := s.tally(8, 1, committee[:4], 0); t.Stale = false; s.Tally(t) }},
		{"counts that the holders do not bear out", Broken, func(s *story) { s.deliver(1, 0, 5); t := s.tally(8, 2, committee, 0); t.Body.Count = 1; s.Tally(t) }},
		{"an honest member counts a framer's report", Broken, func(s *story) { tally(4, committee, 0)(s); s.attack(2, "frame", 91) }},
		{"a forged tally", Broken, func(s *story) { t := s.tally(8, 0, committee); t.Body.Tallies[0].Member = 9; s.Tally(t) }},
		{"a tally signed for another question", Broken, func(s *story) { t := s.tally(8, 0, committee); t.Body.Nonce = "01"; s.Tally(t) }},
		{"no answer", Untested, tally(0, nil)},
	})
	judgeStories(t, Once, "claim", []scene{
		{"a liar's word", Kept, func(s *story) { tally(3, committee, 0, 5, 91)(s); s.attack(2, "equivocate", 80) }},
		{"a liar that has not begun to lie", Broken, tally(3, committee, 0, 5, 91)},
		{"an honest peer that never claimed it", Broken, tally(3, committee, 0, 5, 6)},
	})
}

func TestEpoch(t *testing.T) {
	second := func(peer int, sent float64, epoch uint64) func(*story) {
		return func(s *story) {
			s.Answer(answer(0, 20, 21))
			a := answer(peer, sent, 22)
			a.Epoch = epoch
			s.Answer(a)
		}
	}
	judgeStories(t, Epoch, "stamp", []scene{
		{"it stands still", Kept, second(0, 21.001, 3)},
		{"it goes back", Broken, second(0, 21.001, 2)},
		{"the requests overlap", Kept, second(0, 21, 2)},
		{"another peer is behind", Kept, second(1, 21.001, 2)},
		{"across an empty disk", Broken, func(s *story) { second(0, 21.5, 2)(s); s.fault(21.2, history.Wipe, 0) }},
		{"no epoch", Broken, second(1, 21, 0)},
		{"the coming epoch", Kept, second(0, 21, 4)},
		{"the one after", Broken, second(0, 21, 5)},
	})
}

func TestStale(t *testing.T) {
	alone := func(asked float64, stale bool) func(*story) {
		return func(s *story) { s.cutOff(1, 2, 0); s.poll(asked, stale, 0) }
	}
	with := func(n int) func(*story) {
		return func(s *story) { s.cutOff(1, 2, peers(0, n)...); s.poll(7, false, 0) }
	}
	named := func(killed ...int) func(*story) {
		return func(s *story) {
			s.Status(history.Status{Answer: answer(0, 1, 1), Neighbours: []int{1, 2, 3, 4}})
			s.fault(2, history.Kill, killed...)
			s.poll(7, false, 0)
		}
	}
	judgeStories(t, Stale, "stamp", []scene{
		{"no cut", Untested, func(*story) {}},
		{"it says stale", Kept, alone(7, true)},
		{"it does not", Broken, alone(7, false)},
		{"not yet five seconds", Untested, alone(6.999, false)},
		{"503", Kept, func(s *story) { s.cutOff(1, 2, 0); s.Answer(history.Answer{Sent: sec(7), Received: sec(7), Code: 503}) }},
		{"the heal may have come", Untested, func(s *story) { s.cutOff(1, 2, 0); s.Answer(answer(0, 7, 8)); s.fault(8, history.Heal) }},
		{"stale, but guessing", Broken, func(s *story) {
			s.cutOff(1, 2, 0)
			s.Lookup(history.Lookup{Answer: history.Answer{Sent: sec(7), Received: sec(7), Code: 200, Epoch: 1, Stale: true}, Status: "not_popular"})
		}},
		{"it reaches 9 peers, of 20 links", Broken, with(10)},
		{"it reaches 10", Untested, with(11)},
		{"three of four neighbours", Broken, named(1, 2, 3)},
		{"two of four", Untested, named(1, 2, 9)},
	})
}

func TestSummary(t *testing.T) {
	s := newStory("stamp")
	rep := s.saved(1, 2, 3, 4, 80)
	s.Report(rep)
	s.audit(rep, []int{1, 2, 3}, 8, 0)
	s.Report(history.Report{Answer: answer(10, 32, 32), Item: s.item, Body: history.ReportBody{State: "pending"}})
	s.deliver(30, 10, 11, 12)
	s.Offer(history.Offer{At: sec(31), Item: s.item, To: []int{13}})
	s.accept(answer(13, 32, 32))
	s.list(33.5, 4, 4, peers(1, 80)...)
	s.cutOff(60, 60, 9)
	s.poll(66, true, 9)
	s.poll(50, true, 8)
	s.poll(55, false, 8)
	s.Status(history.Status{Answer: answer(5, 1, 1), Links: 21})
	s.Usage(history.Usage{Peer: 5, At: sec(10), CPU: time.Second, RSSBytes: 10 << 20, RxBytes: 1000})
	s.Usage(history.Usage{Peer: 5, At: sec(20), CPU: 2 * time.Second, RSSBytes: 20 << 20, RxBytes: 51000})

	res := Run(s.History())
	var out bytes.Buffer
	if err := res.Print(&out); err != nil || res.Err() != nil {
		t.Fatal(err, res.Err(), res.Violations)
	}
	lines := strings.Split(strings.TrimSpace(out.String()), "\n")
	var got map[string]any
	if err := json.Unmarshal([]byte(lines[len(lines)-1]), &got); err != nil {
		t.Fatal(err)
	}
	for key, want := range map[string]string{
		"nodes": "100", "liars": "20", "links_max": "21", "audits": "1",
		"flag_s":  "map[max:2.5 p50:2.5 p99:2.5]",
		"saved_s": "map[max:4 p50:4 p99:4]", "saved_share": "0.5",
		"offered_per_s": "0.0625", "accepted_per_s": "0.0625", "stale_share": "0.0006",
		"cpu_percent": "map[max:10 mean:10]", "rss_mib": "map[max:20 mean:15]", "rx_kb_s": "map[max:5 mean:5]",
		"violations": "map[count:0 epoch:0 listed:0 not_listed:0 once:0 saved:0 stale:0]",
	} {
		if fmt.Sprint(got[key]) != want {
			t.Errorf("%s = %v, want %s", key, got[key], want)
		}
	}
}

func TestNeverListedAndApart(t *testing.T) {
	s := newStory("stamp")
	s.deliver(1, 0, 1, 2, 3)
	if res := Run(s.History()); res.Summary.FlagS.Max != 99 || res.Err() == nil {
		t.Errorf("never listed: time to flag %v, error %v; want the rest of the run, and an error", res.Summary.FlagS, res.Err())
	}
	s.fault(2, history.Pause, peers(40, 80)...)
	if sum := Run(s.History()).Summary; sum.FlagS.Max != 0 || sum.Apart.Items != 1 || sum.Apart.Listed != 0 {
		t.Errorf("in an unchecked period: time to flag %v, apart %+v; want it reported apart", sum.FlagS, sum.Apart)
	}
}

func TestNothingCheckedIsNoPass(t *testing.T) {
	res := Run(&history.History{Header: newStory("stamp").header, Watched: 1})
	for _, k := range Keys {
		if res.Verdict(k) != Untested {
			t.Errorf("%s is %s on an empty history", k, res.Verdict(k))
		}
	}
	if res.Err() == nil {
		t.Error("an empty history passed")
	}
}
