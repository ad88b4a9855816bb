package known

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
)

func TestAnEditThatCannotBeSavedIsNotInForce(t *testing.T) {
	path := filepath.Join(t.TempDir(), FileName)
	f, err := Open(path)
	if err = errors.Join(err, os.Mkdir(path, 0o700)); err != nil {
		t.Fatal(err)
	}
	add := func(domain string) error {
		return f.Commit([]client.SenderEdit{{Domain: domain, Rule: client.RuleKnown}})
	}
	if err := add("failed.example"); !errors.Is(err, ErrUnsaved) {
		t.Fatalf("the edit: %v", err)
	}
	if err := errors.Join(os.Remove(path), add("saved.example")); err != nil {
		t.Fatal(err)
	}
	reopened, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, s := range []*File{f, reopened} {
		if s.Knows("failed.example", time.Now()) || !s.Knows("saved.example", time.Now()) {
			t.Errorf("the senders are %+v", s.All(time.Now()))
		}
	}
}
