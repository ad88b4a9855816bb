package cli

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
)

// signDoctored has a drafter change one field of a draft that brings only a new seed. Two honest authorities then run
// `roster sign` on it. It returns the version as a node accepts it, or nil if anybody refuses, and what sign printed.
func signDoctored(t *testing.T, doctor func(*roster.Draft)) (*founding.Network, *roster.Roster, string) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, g := t.TempDir(), genesis.Defaults()
	g.Start = time.Now().Truncate(time.Second)
	w, err := founding.New(rand.Reader, g, roster.DefaultSizes(5, 0, 0), 5, nil)
	must(err)
	must(home.FoundSigners(dir, w))
	d := w.Roster.Next(firstEpoch(w.Genesis, w.Roster, time.Hour))
	doctor(d)
	r, err := d.Roster()
	if err != nil {
		return w, nil, ""
	}
	path := filepath.Join(dir, "2.roster")
	must(os.WriteFile(path, r.Encode(), 0o644))
	var printed bytes.Buffer
	for _, authority := range []int{0, 1, 0} {
		printed.Reset()
		if err := (signOptions{dir: home.AuthorityDir(dir, authority)}).run(&printed, path); err != nil {
			return w, nil, ""
		}
	}
	r, err = readRoster(path)
	must(err)
	_, chain, err := home.ReadChain(home.SourceDir(dir))
	must(err)
	if chain.Add(r) != nil {
		return w, nil, ""
	}
	return w, r, printed.String()
}

// The next id can be up to 2^32-1, which takes 17 GB. This uses a sixteenth of that.
func TestADraftCannotHideANextIDThatFillsEveryNodesMemory(t *testing.T) {
	w, r, printed := signDoctored(t, func(d *roster.Draft) { d.NextID = 1 << 28 })
	if r == nil {
		return
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	overlay.New(w.Genesis.ID(), r) // Every member and follower does this, for each version.
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; used > 10<<20 {
		t.Errorf("a signed roster of %d peers takes %d MB to lay out, and no later version may lower its next id. All that the authorities saw:\n%s", r.Len(), used/1e6, printed)
	}
}

// Each version must start after the one before, so this is the last that can ever take effect.
func TestADraftCannotStartInAnEpochThatNeverComes(t *testing.T) {
	_, r, printed := signDoctored(t, func(d *roster.Draft) { d.FromEpoch += 1 << 53 })
	if r != nil {
		t.Errorf("a version that starts in 86 billion years was signed and accepted. At %s the authorities saw:\n%s", time.Now().UTC().Format(time.RFC3339), printed)
	}
}

// Two quorums of three among five may share only the one that lies.
func TestADraftCannotSetAQuorumThatOneLiarCouldFork(t *testing.T) {
	for quorum, signed := range map[int]bool{3: false, 4: true} {
		_, r, _ := signDoctored(t, func(d *roster.Draft) {
			d.Policy = &genesis.Policy{Schemes: []string{"claim"}, Sources: []sig.PublicKey{{}}, Authorities: []sig.PublicKey{{1}, {2}, {3}, {4}, {5}}, Quorum: quorum}
		})
		if (r != nil) != signed {
			t.Errorf("a quorum of %d among 5: signed: %v", quorum, r != nil)
		}
	}
}

// A member's address is printed in the command that starts a follower.
func TestADraftCannotPutShellTextInAnAddress(t *testing.T) {
	if _, r, printed := signDoctored(t, func(d *roster.Draft) { _ = d.Move(1, "$(id).example.org:7400") }); r != nil {
		t.Errorf("it was signed:\n%s", printed)
	}
}
