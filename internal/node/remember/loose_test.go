package remember

import (
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// onHead has a member go by the network's newest head. It has been away too, but has kept its disk.
func (a *absence) onHead(member *Store) *Store {
	member.lacksFrom = 2
	member.FetchMissed(a.network())
	return member
}

// saw has a member note some items, as when its list has them.
func (a *absence) saw(member *Store, from, to int) {
	f := follower{store: member}
	for i := from; i < to; i++ {
		f.note(item(i), a.began)
	}
}

// unsummed has the ways in which a member comes to have some items that the newest head does not lead to.
var unsummed = map[string]func(a *absence, member *Store, items int){
	"before the upgrade": func(a *absence, member *Store, items int) {
		add(a.T, member, 0, items, a.began)
		a.outage()
	},
	"just before an outage": func(a *absence, member *Store, items int) {
		a.saw(member, 0, items)
		a.outage()
	},
	"on the small side of a cut": func(a *absence, member *Store, items int) { a.saw(member, 0, items) },
	"in a fork": func(a *absence, member *Store, items int) {
		common := a.past.Load()
		a.saw(member, 0, items)
		a.add(member, 0, items, a.began)
		a.onHead(member).moveTo(*a.past.Load(), time.Now(), true)
		a.past.Store(common)
	},
	"with a damaged record": func(a *absence, member *Store, items int) {
		if a.saw(member, 0, items); member.Flush() != nil || os.Truncate(filepath.Join(member.dir, looseFile), 20) != nil {
			a.Fatal("the file cannot be written")
		}
	},
}

// restarted adds so many members that have what a store had.
func (a *absence) restarted(count int, old *Store) *Store {
	if old.Flush() != nil || old.archive.flush() != nil {
		a.Fatal("the store cannot be written")
	}
	s := a.onHead(open(a, old.dir, DefaultBudgetBytes))
	ask := func(_ context.Context, query []byte) ([]byte, error) { return s.Page(query) }
	a.members = append(a.members, slices.Repeat([]Ask{ask}, count)...)
	return s
}

// planting gives a false note many times, and a true one with a later time. Its pages cover all hashes, or only one each.
func planting(crawl bool) Ask {
	return func(_ context.Context, asked []byte) ([]byte, error) {
		var q query
		_, err := binary.Decode(asked, binary.BigEndian, &q)
		next := uint64(0)
		if crawl {
			next = q.firstHash() + 1
		}
		page, now := binary.BigEndian.AppendUint64([]byte{loosePage}, next), uint32(time.Now().Unix())
		for range 9 {
			page = note{hashOf(item(0)), now}.appendTo(note{hashOf(item(-1)), now}.appendTo(page))
		}
		return page, err
	}
}

// Just enough members have the listings, two have missed them, and three lie.
func TestListingsThatNoHeadLeadsToReachAReturningNode(t *testing.T) {
	for name, story := range unsummed {
		t.Run(name, func(t *testing.T) {
			for _, items := range []int{10, 40_000} {
				synctest.Test(t, func(t *testing.T) {
					a := newAbsence(t)
					old := a.member(0, DefaultBudgetBytes)
					story(a, old, items)
					a.add(a.restarted(4, old), -3, -2, time.Now())
					a.member(2, DefaultBudgetBytes)
					a.members = append(a.members, slices.Repeat([]Ask{planting(items > 10)}, 3)...)
					s, stop := a.start()
					defer stop()
					for range 600 {
						if time.Sleep(lookEvery); cleared(s, 1) {
							t.Fatal("mail is told that there was no such listing")
						}
					}
					if got := known(s, 0, items, a.began); got != items || !denies(s, -1) {
						t.Errorf("it has %d of %d with their true times; it denies what never was listed: %v", got, items, denies(s, -1))
					}
				})
			}
		})
	}
}

func TestLooseNotesAreInDoubtWhileTheUnheardCouldDecideThem(t *testing.T) {
	const items = 60_000
	synctest.Test(t, func(t *testing.T) {
		a, back := newAbsence(t), time.Now().Add(5*time.Minute)
		a.saw(a.onHead(a.member(4, DefaultBudgetBytes)), 0, items)
		a.member(5, DefaultBudgetBytes)
		a.down(0, 1, false, back)
		s, stop := a.start()
		defer stop()
		time.Sleep(time.Minute)
		for i := range 200 {
			if cleared(s, i) || known(s, i, i+1, a.began) != 0 || !denies(s, -1-i) {
				t.Fatal("three members' word must put that mail in doubt, and no other")
			}
		}
		if time.Sleep(2 * time.Until(back)); known(s, 0, 200, a.began) != 200 || looseAt(t, s) == 0 {
			t.Error("the fourth is back, but it lacks the listings, or does not pass them on")
		}
	})
}

// The poll takes ten rounds, and the liars answer each just before they would be given up.
func TestSlowLiarsDoNotStretchAPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		a.saw(a.onHead(a.member(2, DefaultBudgetBytes)), 0, 10*pageBlocks*blockNotes)
		a.members = append(a.members, func(ctx context.Context, _ []byte) ([]byte, error) {
			sleep(ctx, patience-2*time.Second)
			return []byte{0}, ctx.Err()
		})
		s, stop := a.start()
		defer stop()
		if time.Sleep(time.Minute); !cleared(s, -1) {
			t.Error("mail gets no answer")
		}
	})
}

func TestAPollGivesWayOnFullMachines(t *testing.T) {
	const items = 100_000
	took := map[float64]time.Duration{}
	for _, tempo := range []float64{1, 4} {
		synctest.Test(t, func(t *testing.T) {
			a := newAbsence(t)
			a.tempo = tempo
			a.saw(a.onHead(a.member(9, DefaultBudgetBytes)), 0, items)
			s, stop := a.start()
			defer stop()
			for ; !denies(s, -1) && took[tempo] < time.Hour; took[tempo] += time.Second {
				time.Sleep(time.Second)
			}
			if got := known(s, 0, 200, a.began); got != 200 {
				t.Errorf("at a tempo of %v it has %d notes of 200", tempo, got)
			}
		})
	}
	if took[4] < 3*took[1] || took[4] > 5*took[1] {
		t.Errorf("by tempo, it took %v", took)
	}
}

func looseAt(t *testing.T, member *Store) int {
	packed, err := member.Page(looseQuery(time.Now().Add(-MaxAge), 0, pageKiB).pack())
	if err != nil {
		t.Fatal(err)
	}
	p, _ := readPage(packed)
	return len(p.notes)
}

func TestWhatAHeadLeadsToIsNotPolledFor(t *testing.T) {
	a := newAbsence(t)
	member := a.onHead(a.member(1, DefaultBudgetBytes))
	a.saw(member, 0, 10)
	for i := range 10 {
		if a.add(member, i, i+1, a.began); looseAt(t, member) != 9-i {
			t.Fatalf("with %d of 10 summed up, it gives %d", i+1, looseAt(t, member))
		}
	}
}

// Each query would otherwise read all the summaries down to the one that is lacking.
func TestAMemberThatLacksASummaryRestsBeforeItLooksAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		member, other := a.onHead(a.member(1, DefaultBudgetBytes)), a.member(2, DefaultBudgetBytes)
		a.saw(member, 0, 10)
		a.add(other, 0, 1, a.began)
		for i := 1; i < 10; i++ {
			a.add(member, i, i+1, a.began.Add(time.Duration(i)*time.Second))
		}
		lacking := looseAt(t, member)
		a.add(member, 0, 1, a.began)
		resting := looseAt(t, member)
		time.Sleep(5 * time.Second)
		if rested := looseAt(t, member); lacking != 10 || resting != 10 || rested != 0 {
			t.Errorf("it gives %d notes, %d once it has the summary, and %d a little later", lacking, resting, rested)
		}
	})
}

func TestLooseNotesThatFindNoRoomAreGivenToo(t *testing.T) {
	const items = maxLoose + 1000
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		old := a.member(0, DefaultBudgetBytes)
		a.saw(old, 0, items)
		a.restarted(2, old)
		if got := known(a.run(time.Minute), maxLoose-1000, items, a.began); got != 2000 {
			t.Errorf("it has %d of the last 2000", got)
		}
	})
}

// The members take the note for loose, and are slow to give its summary.
func TestAPollDoesNotBringANoteAheadOfItsProof(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		others := a.member(0, DefaultBudgetBytes)
		a.saw(others, 0, 1)
		a.add(others, 0, 1, a.began)
		a.members = slices.Repeat([]Ask{func(ctx context.Context, query []byte) ([]byte, error) {
			page, err := others.Page(query)
			if err == nil && page[0] != loosePage {
				sleep(ctx, 3*time.Second)
			}
			return page, err
		}}, 9)
		s, stop := a.start()
		defer stop()
		for began := time.Now(); known(s, 0, 1, a.began) == 0 && time.Since(began) < time.Minute; {
			time.Sleep(70 * time.Millisecond)
		}
		if _, proven := s.Prove(item(0), 1, a.began, a.head()); !proven {
			t.Error("it has no proof")
		}
	})
}

func TestANoteThatComesAfterItsSummaryDoesNotStayLoose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		a.add(a.onHead(a.member(9, DefaultBudgetBytes)), 0, 1, time.Now())
		s, stop := a.start()
		defer stop()
		time.Sleep(20 * time.Second)
		a.saw(s, 0, 1)
		if time.Sleep(time.Minute); looseAt(t, s) != 0 {
			t.Error("it still gives the note")
		}
	})
}

// After a cut, those on its smaller side have many loose notes. A third never answer, so no poll can decide them.
func TestAPollThatStaysUndecidedMakesFewConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const silent, cutOff = Drawn / 3, 37
		a := newAbsence(t)
		a.onHead(a.member(Drawn-cutOff, DefaultBudgetBytes))
		a.saw(a.onHead(a.member(cutOff, DefaultBudgetBytes)), 0, 4000)
		a.down(0, silent, false, time.Now().Add(time.Hour))
		a.run(2 * time.Minute)
		if queries := a.queries.Load(); queries < Drawn || queries > 1500 {
			t.Errorf("it made %d queries in two minutes", queries)
		}
	})
}

// Members refuse while they doubt their own lists, so after a stall a poll draws again and again.
func TestAPollThatAllRefuseGivesWayOnFullMachines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAbsence(t)
		a.tempo, a.members = 4, slices.Repeat([]Ask{func(context.Context, []byte) ([]byte, error) {
			a.queries.Add(1)
			return nil, errIncomplete
		}}, Drawn)
		a.run(time.Minute)
		if queries := a.queries.Load(); queries < 60 || queries > 600 {
			t.Errorf("it made %d queries in a minute", queries)
		}
	})
}
