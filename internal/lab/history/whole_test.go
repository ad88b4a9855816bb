package history

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestReadRunWantsTheWholeRun(t *testing.T) {
	// Each of three machines runs one peer. The last lies, so nobody reads its list.
	machine := func(i int) *History {
		h := &History{Header: header, Watched: 9}
		h.Header.Nodes, h.Header.Keys, h.Header.Liars = 3, make([][32]byte, 3), []int{2}
		h.Header.Machine, h.Header.Machines = i, 3
		if i < 2 {
			h.Lists = []List{{Answer: Answer{Peer: i}}}
		}
		return h
	}
	unfinished, unnumbered := machine(1), machine(0)
	unfinished.Watched, unnumbered.Header.Machines = 0, 0
	resumed := machine(1)
	resumed.Header.Resumed, resumed.Lists[0].Sent = true, 5
	for _, tc := range []struct {
		name, says string
		parts      []*History
	}{
		{"all, in any order", "", []*History{machine(2), machine(0), machine(1)}},
		{"one alone", "add history-1", []*History{machine(0)}},
		{"without the liar's", "add history-2", []*History{machine(0), machine(1)}},
		{"one twice", "same history", []*History{machine(0), machine(0), machine(1), machine(2)}},
		{"one cut short", "ends before the watch", []*History{machine(0), unfinished, machine(2)}},
		{"and resumed", "", []*History{machine(0), unfinished, resumed, machine(2)}},
		{"without what it resumed", "add history-1", []*History{machine(0), resumed, machine(2)}},
		{"a peer that nobody watched", "ran peer 1", []*History{unnumbered}},
	} {
		var paths []string
		for _, h := range tc.parts {
			var file bytes.Buffer
			path := filepath.Join(t.TempDir(), "history")
			if err := errors.Join(Write(&file, h), os.WriteFile(path, file.Bytes(), 0o600)); err != nil {
				t.Fatal(err)
			}
			paths = append(paths, path)
		}
		if _, err := ReadRun(paths...); (err == nil) != (tc.says == "") || !strings.Contains(fmt.Sprint(err), tc.says) {
			t.Errorf("%s: %v; want %q", tc.name, err, tc.says)
		}
	}
}
