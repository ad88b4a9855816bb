package ambush

import (
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/knownbug"
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
	"tallyfold.org/tallyfold/internal/wire"
)

// madeUp returns so many true claims of a liar's, each of a made-up item that its committee is the home of.
func (w *world) madeUp(liar roster.ID, count int, at time.Time) []evidence.Report {
	return lo.Times(count, func(int) evidence.Report { return w.ReportAt(w.claimAt(w.committee(liar)), liar, at) })
}

// give has a liar share some reports of one epoch with its mates, and waits until they have taken those.
func (w *world) give(liar roster.ID, reports []evidence.Report) {
	for _, some := range lo.Chunk(reports, plane.PageRows) {
		w.say(liar, carrying(scene.Shares, w.Period(w.EpochOf(some[0])), some...), w.mates(liar)...)
		w.run(step)
	}
	w.run(time.Second)
}

// shade has liars win their mates' trust, and then slip them many forgeries of an item in each victim's name.
func (w *world) shade(liars []roster.ID, item evidence.Item, victims ...roster.ID) {
	for _, liar := range liars {
		w.give(liar, w.madeUp(liar, 1100, w.wall()))
		w.give(liar, lo.Times(plane.PageRows, func(i int) evidence.Report {
			return rulestest.Forged(w.ReportAt(item, victims[i%len(victims)], w.wall().Add(-time.Duration(i)*time.Millisecond)))
		}))
	}
}

func TestManyForgeriesInItsHoldersNamesBuryNoCampaign(t *testing.T) {
	for _, scheme := range []evidence.Scheme{evidence.Claim, evidence.Stamp} {
		for name, before := range map[string]int{"after three copies": 3, "before the first": 0} {
			t.Run(scheme.String()+"s "+name, func(t *testing.T) {
				w := newTown(t, 12, 30*time.Second, withAnHour)
				item, holders := w.item(scheme), span(0, 5)
				w.save(item, holders[:before]...)
				w.shade(span(8, 12), item, holders[:2]...)
				w.save(item, holders[before:]...)
				w.wantListed(item, 7, len(holders))
				w.needTally(7, item, len(holders))
			})
		}
	}
}

func TestManyForgeriesInAStrangersNameHoldNoCountDown(t *testing.T) {
	w := newTown(t, 15, 30*time.Second, withAnHour)
	item, holders := w.item(evidence.Claim), span(0, 10)
	w.save(item, holders[:4]...)
	w.wantListed(item, 0, 4)
	w.shade(span(11, 15), item, 10)
	w.save(item, holders[4:]...)
	if !w.within(2*w.Genesis.Epoch, func() bool { return w.count(item) == len(holders) }) {
		t.Errorf("an item with %d holders has a count of %d after two epochs", len(holders), w.count(item))
	}
}

// pour has a liar offer its mates two pages of true claims in each step, as fast as they take those.
func (w *world) pour(liar roster.ID) (claims []evidence.Report) {
	if slices.ContainsFunc(w.mates(liar), func(id roster.ID) bool { return !w.lies(id) && w.tamper(liar, id).Waiting() > 1 }) {
		return nil
	}
	claims = w.madeUp(liar, 2*plane.PageRows, w.wall())
	w.say(liar, carrying(scene.Shares, w.Period(w.epoch()), claims...), w.mates(liar)...)
	return claims
}

// A second liar slips in old reports in honest names, as if most holders had a backlog.
func TestForgedLateReportsLiftNoLimitOnFloods(t *testing.T) {
	const flooder, forger, watched = 5, 6, 10 * time.Second
	w := newTown(t, 7, 5*time.Second, withAnHour)
	w.liars = []roster.ID{flooder, forger}
	w.give(forger, w.madeUp(forger, 1100, w.wall()))
	w.runInto(5, 0)
	w.acts = func() { w.pour(flooder) }
	w.run(3 * time.Second)
	before := w.status(0).TalliedReports
	for range watched / time.Second {
		w.give(forger, lo.Map(span(0, 3), func(victim roster.ID, _ int) evidence.Report {
			return rulestest.Forged(w.ReportAt(w.item(evidence.Claim), victim, w.Genesis.Start))
		}))
	}
	const budget, allowance = 1575, 400
	if rate := (w.status(0).TalliedReports - before) / int(watched.Seconds()); rate > budget+allowance || rate < budget/2 {
		t.Errorf("a member keeps %d of a flood's rows a second, with a budget of %d", rate, budget)
	}
}

// The old reports are true here, and within their holders' allowances. They stand for those that a liar has of other committees.
func TestOldTrueReportsLiftNoLimitOnFloods(t *testing.T) {
	if knownbug.Open(t, "Q401", `a member keeps \d{4,} of a flood's rows a second`) {
		return
	}
	const watched = 5 * time.Second
	w := newTown(t, 34, 5*time.Second, withAnHour)
	home := w.Layout.Members(0)
	member, flooder, dredger := home[0], home[1], home[2]
	w.liars = []roster.ID{flooder, dredger}
	w.runInto(5, 0)
	w.acts = func() { w.pour(flooder) }
	w.run(3 * time.Second)
	before := w.status(member).TalliedReports
	for range watched / time.Second {
		w.give(dredger, lo.Map(w.others(20, home), func(holder roster.ID, _ int) evidence.Report {
			return w.ReportAt(w.claimAt(0), holder, w.Genesis.Start)
		}))
	}
	const budget, allowance = 1575, 400
	if rate := (w.status(member).TalliedReports - before) / int(watched.Seconds()); rate > budget+allowance {
		t.Errorf("a member keeps %d of a flood's rows a second, with a budget of %d", rate, budget)
	} else if rate < budget/2 {
		t.Errorf("setting up: the flood has only %d rows a second", rate)
	}
}

// Liars name all of their flood in seals, or ask for its receipts with the dates of old shelves, whose allowances they have not used.
func TestSealsAndAsksTakeNoFloodPastThreeQuartersOfADisk(t *testing.T) {
	seals := map[roster.ID][]wire.Message{}
	for name, attack := range map[string]func(w *world, liar roster.ID, turn int){
		"seals": func(w *world, liar roster.ID, _ int) {
			if claims := w.pour(liar); claims != nil {
				seals[liar] = append(seals[liar], wire.Message{Kind: wire.Seal, Period: w.Period(w.epoch()), Body: plane.Names{Names: namesOf(claims)}.Pack()})
			}
			if len(seals[liar]) > 0 {
				w.say(liar, seals[liar][max(0, len(seals[liar])-16)], w.honest...)
			}
		},
		"asks": func(w *world, liar roster.ID, turn int) {
			dated, member := 1+uint64(turn)%w.epoch(), w.honest[turn%len(w.honest)]
			_, seat := w.place(member)
			claims := w.madeUp(liar, plane.PageRows, w.Genesis.StartOf(dated))
			w.say(liar, carrying(scene.FirstTries, w.Period(dated), claims...).Along(seat, liar, member), member)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, setting{}, townRules(7, 5*time.Second, withAnHour))
			w.shelfBytes, w.liars, w.honest = 8<<20, span(5, 7), span(0, 5)
			w.begin()
			w.runInto(60, 0)
			turn := 0
			w.acts = func() {
				for _, liar := range w.liars {
					attack(w, liar, turn)
				}
				turn++
			}
			w.run(90 * time.Second)
			most := int64(lo.Max(lo.Map(w.honest, func(id roster.ID, _ int) int { return w.shelved(id) })))
			if most < w.shelfBytes/4 || most > w.shelfBytes*13/16 {
				t.Fatalf("a member's shelves take %d bytes, with a budget of %d", most, w.shelfBytes)
			}
			item := w.item(evidence.Claim)
			w.save(item, w.honest[:4]...)
			w.wantListed(item, w.honest[4], 4)
		})
	}
}

// Every look at an item would otherwise go through the whole pile.
func TestAPileOfOneItemsClaimsTakesAFewRowsOfTheIndex(t *testing.T) {
	const liar = 6
	w := newTown(t, 7, time.Minute, withAnHour)
	w.runInto(1, 20*time.Second)
	item := w.item(evidence.Claim)
	pile := lo.Times(1000, func(i int) evidence.Report {
		return w.ReportAt(item, liar, w.wall().Add(-time.Duration(i)*time.Millisecond))
	})
	w.give(liar, pile)
	for _, when := range []string{"at first", "after a restart"} {
		signed := w.Watch(scene.From(0), scene.To(liar), scene.If(func(_, _ roster.ID, m wire.Message) bool { return m.Kind == wire.Signature }))
		w.say(liar, w.seal(pile[len(pile)-10:]), 0)
		w.await("a signature for the last of the pile", 5*time.Second, func() bool { return signed.Count > 0 })
		if rows := w.status(0).TalliedReports; rows == 0 || rows > 8 {
			t.Errorf("%s a member's index has %d rows", when, rows)
		}
		w.restart(0)
		w.run(5 * time.Second)
	}
	w.save(item, 0, 1, 2)
	w.wantListed(item, 3, 4)
	w.needTally(3, item, 4)
}

// The disks are too small for a window of the planned mail, and the liars keep within their allowances.
func TestLiarsWithinTheirAllowancesLeaveRoomForLightMail(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setting{}, townRules(7, 10*time.Second, withAnHour))
	w.shelfBytes, w.liars, w.honest = 4<<20, span(5, 7), span(0, 5)
	w.begin()
	for range 300 {
		for _, liar := range w.liars {
			w.say(liar, carrying(scene.Shares, w.Period(w.epoch()), w.madeUp(liar, 50, w.wall())...), w.honest...)
		}
		w.run(time.Second)
	}
	most := int64(lo.Max(lo.Map(w.honest, func(id roster.ID, _ int) int { return w.shelved(id) })))
	if most < w.shelfBytes/2 || most >= w.shelfBytes*7/8 {
		t.Fatalf("a member's shelves take %d bytes, with a budget of %d", most, w.shelfBytes)
	}
	item := w.item(evidence.Claim)
	w.save(item, w.honest[:4]...)
	w.wantListed(item, w.honest[4], 4)
}
