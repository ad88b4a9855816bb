package history

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestReadRunFindsLostMachines(t *testing.T) {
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
		lost       []int
		parts      []*History
	}{
		{"all, in any order", "", nil, []*History{machine(2), machine(0), machine(1)}},
		{"one alone", "", []int{1, 2}, []*History{machine(0)}},
		{"without the liar's", "", []int{2}, []*History{machine(0), machine(1)}},
		{"one twice", "same history", nil, []*History{machine(0), machine(0), machine(1), machine(2)}},
		{"one cut short", "", []int{1}, []*History{machine(0), unfinished, machine(2)}},
		{"and resumed", "", nil, []*History{machine(0), unfinished, resumed, machine(2)}},
		{"without what it resumed", "add history-1", nil, []*History{machine(0), resumed, machine(2)}},
		{"a peer that nobody watched", "ran peer 1", nil, []*History{unnumbered}},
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
		h, err := ReadRun(paths...)
		if (err == nil) != (tc.says == "") || !strings.Contains(fmt.Sprint(err), tc.says) {
			t.Errorf("%s: %v; want %q", tc.name, err, tc.says)
		}
		if err != nil {
			continue
		}
		var lost []int
		for _, loss := range h.Losses {
			lost = append(lost, loss.Peers...)
		}
		if !slices.Equal(lost, tc.lost) {
			t.Errorf("%s: peers %v were lost, want %v", tc.name, lost, tc.lost)
		}
	}
}
