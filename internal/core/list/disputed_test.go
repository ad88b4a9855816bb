package list_test

import (
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func TestWithdrawnEntriesLeaveWhatOthersListed(t *testing.T) {
	withdrawn, kept := []list.Entry{entry(1, 9, 2), entry(2, 9, 2), entry(3, 9, 2)}, []list.Entry{entry(1, 4, 2), entry(2, 5, 1), entry(4, 4, 2)}
	l, others := list.New(), list.New()
	l.Add(slices.Concat(withdrawn, kept)...)
	l.Settle(entry(4, 4, 2))
	others.Add(kept...)
	cursor, readBefore := l.Cursor(), l.Doubt()
	l.Withdraw(withdrawn, others)

	if got, want := l.Page("", 9), others.Page("", 9); !slices.Equal(got, want) || l.Len() != len(want) {
		t.Errorf("it has %d items, %v, and should have %v", l.Len(), got, want)
	}
	if changes, _, _ := l.Changes(cursor, 9); len(changes) != 3 || !slices.Contains(changes, entry(3, 0, 0)) {
		t.Errorf("the changes are %v", changes)
	}
	if !l.Settled(entry(4, 4, 2)) || l.Settled(entry(1, 4, 2)) {
		t.Error("what is settled has changed")
	}
	if !readBefore.Covers(rulestest.Item(3)) || readBefore.Covers(rulestest.Item(5)) {
		t.Error("a reader must doubt what is withdrawn while it looks, and nothing else")
	}
	if l.Add(entry(3, 4, 2)); l.Doubt().Why == "" {
		t.Error("an item will lapse too soon, and nothing is in doubt")
	}
	if l.Add(entry(2, 4, 3)); l.Doubt().Why != "" {
		t.Error("all are listed again, and something is in doubt")
	}
	if l.Expire(3); l.Doubt().Covers(rulestest.Item(3)) || l.Len() != 1 {
		t.Errorf("the entries have expired, and an item is in doubt, or %d are listed", l.Len())
	}
}
