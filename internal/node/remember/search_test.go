package remember

import (
	"context"
	"os"
	"testing"
	"time"
)

// Items 0 to 29 were truly listed after a version that expelled many. Only the node has item 30, which those members forged.
func TestAMemberIsGivenTheTrueListingsOfASuspectTimeAndNoOthers(t *testing.T) {
	for _, how := range []string{"had them", "was away", "learns while it refills"} {
		t.Run(how, func(t *testing.T) {
			eitherWay(t, func(t *testing.T, then func(*absence)) {
				a := newAbsence(t)
				others, at := a.member(9, DefaultBudgetBytes), time.Now()
				expelled := func(uint64) time.Time { return at }
				s, stop := a.start()
				s.Vet(1, expelled)
				time.Sleep(2 * time.Second)
				if a.add(others, 0, 30, at); how == "had them" {
					a.add(s, 0, 30, at)
				}
				truePast := a.past.Load()
				a.add(s, 30, 31, at)
				a.past.Store(truePast)
				stop()
				time.Sleep(10 * time.Minute)
				then(a)
				for _, start := range []string{"first", "second"} {
					s, stop = a.start()
					if how == "learns while it refills" && start == "first" {
						a.stale.Store(true)
						time.AfterFunc(time.Second, func() { s.Vet(2, expelled); a.stale.Store(false) })
					} else if start == "first" {
						s.Vet(2, expelled)
					}
					if items, from := a.refill(s); len(items) != 30 || items[item(30)] || from != 1 {
						t.Errorf("its %s start has %d of 30 items, from epoch %d; and the forgery: %v", start, len(items), from, items[item(30)])
					}
					time.Sleep(2 * time.Minute)
					stop()
				}
			})
		})
	}
}

func TestAMemberIsGivenWhatAFaultyVolumeHad(t *testing.T) {
	for name, spoil := range map[string]func(path string) error{
		"unreadable": func(path string) error { _ = os.Remove(path); return os.Mkdir(path, 0o700) },
		"cut short":  func(path string) error { return os.Truncate(path, 400) },
	} {
		t.Run(name, func(t *testing.T) {
			eitherWay(t, func(t *testing.T, then func(*absence)) {
				a := newAbsence(t)
				at := a.began.Add(10 * time.Minute)
				a.add(a.member(9, DefaultBudgetBytes), 0, 30, at)
				then(a)
				if err := spoil(a.run(2 * time.Minute).archive.pathOf(volumeOf(at.UnixMilli()))); err != nil {
					t.Fatal(err)
				}
				for i, member := range a.members {
					a.members[i] = func(ctx context.Context, query []byte) ([]byte, error) {
						sleep(ctx, hurry/2)
						return member(ctx, query)
					}
				}
				began := time.Now()
				if items, from := a.refilled(); len(items) != 30 || from != 1 || time.Since(began) > time.Minute {
					t.Errorf("after %v it has %d of 30 items, from epoch %d", time.Since(began), len(items), from)
				}
			})
		})
	}
}
