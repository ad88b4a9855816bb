package stock

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
)

var start = time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)

func trait(member int) client.Trait {
	return client.Trait{Members: []client.Hex{binary.BigEndian.AppendUint64(nil, uint64(member))}}
}

func (s *Stock) learn(member, day int) {
	s.Learn([]client.Trait{trait(member)}, start.AddDate(0, 0, day))
}

func (s *Stock) has(member int) bool { return len(s.Strip(trait(member)).Members) == 0 }

func TestWhatRecursIsKeptAndTheRestForgotten(t *testing.T) {
	var aged, flooded Stock
	aged.learn(2, 0)
	for day := 0; day <= 100; day += 10 {
		aged.learn(1, day)
	}
	for member := range 3 * generationMembers {
		flooded.learn(member, 0)
		flooded.learn(1, 0)
	}
	for _, s := range []*Stock{&aged, &flooded} {
		if size := len(s.newer) + len(s.older); !s.has(1) || s.has(2) || size > 2*generationMembers {
			t.Errorf("it has the one that recurs: %v; the other: %v; and %d in all", s.has(1), s.has(2), size)
		}
	}
}

func TestBothGenerationsOutlastARestart(t *testing.T) {
	var before, after Stock
	path := filepath.Join(t.TempDir(), "stock")
	if err := before.Load(path); err != nil {
		t.Fatal(err)
	}
	before.learn(1, 0)
	before.learn(2, 50)
	if err := before.Save(path); err != nil {
		t.Fatal(err)
	}
	if err := after.Load(path); err != nil || !after.has(1) || !after.has(2) || after.has(3) || !after.began.Equal(before.began) {
		t.Errorf("loaded %v and %v: %v", after.newer, after.older, err)
	}
	if err := os.Truncate(path, 20); err != nil || after.Load(path) == nil {
		t.Errorf("a file that is cut short was loaded: %v", err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(make([]byte, 24))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if numbers, err := decode(encoded); err == nil && numbers[1] > uint64(len(numbers[headNumbers:])) {
			t.Errorf("it has fewer members than it says: %v", numbers)
		}
	})
}

func TestEverySetOutlastsARestartAndABrokenOneCostsNoOther(t *testing.T) {
	var before, after Stock
	dir, member := t.TempDir(), trait(1).Members
	if err := before.Open(dir); err != nil {
		t.Fatal(err)
	}
	before.Origins.Add(member, start)
	before.Sent.Add(member, start)
	before.Regulars.Add(member, start)
	if err := errors.Join(before.Flush(), os.WriteFile(filepath.Join(dir, "stock.v1"), []byte("cut"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if err := after.Open(dir); err == nil || !after.Origins.Seeded() || !after.Sent.Has(member[0]) || !after.Regulars.Has(member[0]) {
		t.Errorf("a set is lost, or the broken one went unnoticed (%v)", err)
	}
}
