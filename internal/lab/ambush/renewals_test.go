//go:build !streams

package ambush

import (
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Three honest relays hold an item. Liars send members and jurors a renewal as its fourth report.
func TestOnlyATrueRenewalCompletesACount(t *testing.T) {
	const window, now = 6, 9
	renewed := func(a *world, r evidence.Report) evidence.Report {
		return r.Renew(a.Version.Network, a.Key(r.Holder), a.wall())
	}
	changed := func(at int, to byte) func(*world, evidence.Report) evidence.Report {
		return func(a *world, r evidence.Report) evidence.Report {
			r.Evidence[at] = to
			return renewed(a, r)
		}
	}
	for name, forge := range map[string]func(a *world, own evidence.Report) evidence.Report{
		"true":                    renewed,
		"of an unknown source":    changed(0, 254),
		"of a drawn claim":        changed(0, 1),
		"of another renewal mark": changed(0, evidence.RenewalMark),
		"of a far future":         changed(1, 255),
		"of an expired report": func(a *world, r evidence.Report) evidence.Report {
			return renewed(a, a.Report(r.Item, r.Holder, now-window-1))
		},
		"of a holder that is counted": func(a *world, r evidence.Report) evidence.Report {
			return renewed(a, a.Report(r.Item, a.honest[0], now-3))
		},
		"of another's evidence": func(a *world, r evidence.Report) evidence.Report {
			r.Evidence = a.Report(r.Item, a.honest[0], now-3).Evidence
			return renewed(a, r)
		},
		"of another item": func(a *world, r evidence.Report) evidence.Report {
			r.Evidence = renewed(a, a.Report(a.item(r.Item.Scheme()), r.Holder, now-3)).Evidence
			return r
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := newArena(t, 9, 10*time.Second, func(s *roster.Sizes) { s.Window.Seconds = 10 * window })
			a.run(a.Genesis.StartOf(now).Sub(a.wall()))
			for i, scheme := range []evidence.Scheme{evidence.Stamp, evidence.Claim} {
				item, liar, want := a.item(scheme), a.liars[i], 3
				if name == "true" {
					want = 4
				}
				fourth := forge(a, a.Report(item, liar, now-3))
				proof := rules.Proof{Item: item, CountedIn: now, Reports: []evidence.Report{fourth}}
				for _, id := range a.honest[:3] {
					proof.Reports = append(proof.Reports, a.deliverOne(item, id))
				}
				slices.SortFunc(proof.Reports, func(x, y evidence.Report) int { return int(x.Holder) - int(y.Holder) })
				a.say(liar, a.Message(proof, now), a.honest...)
				a.say(liar, carrying(scene.Shares, a.Period(now), fourth), a.honest...)
				a.run(3 * time.Second)
				holders := townHolders(a.tally(a.honest[4], item, now))
				if len(holders) != want || a.certified(item, a.honest[4]) != (want == 4) {
					t.Errorf("under %v the holders are %v, and peers say %v", scheme, holders, a.verdicts(item, a.honest...))
				}
			}
		})
	}
}
