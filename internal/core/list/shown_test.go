package list_test

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func TestAHeldEntryIsNeitherShownNorDenied(t *testing.T) {
	l, item := list.New(), rulestest.Item(1)
	l.Hold(entry(1, 4, 2), entry(1, 6, 2))
	top, _ := l.Top(func(evidence.Item) bool { return true }, 9)
	if e, why := l.Doubt().Lookup(item); e.Count > 0 || why == "" || l.Len()+len(l.Page("", 9))+len(top) > 0 || l.Cursor() > 0 {
		t.Errorf("held, it is %+v (%q), and the page is %v", e, why, l.Page("", 9))
	}
	if l.Covered(item, 2) != 6 || l.Doubt().Why != "" {
		t.Errorf("the roles see the count %d, and the list's doubt is %q", l.Covered(item, 2), l.Doubt().Why)
	}
	l.Show(entry(1, 4, 2))
	l.Hold(entry(1, 9, 3))
	if got, _, _ := l.Changes(0, 9); !slices.Equal(got, []list.Entry{entry(1, 6, 2), entry(1, 9, 3)}) || l.Len() != 1 {
		t.Errorf("once it is shown no count should wait, but the changes are %v", got)
	}
}

func TestAnEntryIsHeldIfThoseThatAreShownExpireNext(t *testing.T) {
	l := list.New()
	l.Add(entry(1, 4, 2))
	l.Expire(2)
	l.Hold(entry(1, 4, 5))
	l.Expire(3)
	if e, why := l.Doubt().Lookup(rulestest.Item(1)); e.Count > 0 || why == "" || l.Len() > 0 {
		t.Errorf("it is %+v (%q)", e, why)
	}
}

func TestAHigherCountThatProlongsNothingIsNotHeld(t *testing.T) {
	l := list.New()
	l.Add(entry(1, 4, 2))
	l.Expire(2)
	l.Hold(entry(1, 12, 2), entry(1, 12, 3))
	if e, _ := l.Lookup(rulestest.Item(1)); e != entry(1, 12, 2) {
		t.Errorf("it is %+v", e)
	}
}

func TestAHeldEntryIsAwaitedOnceTheShownOneHasGone(t *testing.T) {
	for name, lose := range map[string]func(*list.List, list.Entry){
		"it expires":      func(l *list.List, _ list.Entry) { l.Expire(2) },
		"it is withdrawn": func(l *list.List, e list.Entry) { l.Withdraw([]list.Entry{e}, list.New()) },
	} {
		l, first := list.New(), list.Entry{Item: rulestest.Item(1), Count: 4, CountedIn: 1}
		l.Expire(1)
		l.Add(first, list.Entry{Item: rulestest.Item(2), Count: 4, CountedIn: 1})
		l.Hold(list.Entry{Item: first.Item, Count: 4, CountedIn: 4})
		cursor := l.AwaitedCursor()
		lose(l, first)
		if got, _ := l.Awaited(cursor); len(got) != 1 || got[0] != first.Item {
			t.Errorf("%s, and %v are awaited", name, got)
		}
	}
}
