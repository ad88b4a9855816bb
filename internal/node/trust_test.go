package node

import (
	"context"
	"crypto/rand"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// In every epoch, either the node does not start, or four claims of twelve are under the bar.
func TestAThirdMakeNothingPopularJustAfterTheUpgrade(t *testing.T) {
	const namedIn = 5
	params := genesis.Defaults()
	params.Start, params.Schemes = time.Now().Truncate(time.Second), []string{"claim"}
	address, root := freeAddress(t), t.TempDir()
	founded := rulestest.Must(founding.New(rand.Reader, params, roster.DefaultSizes(12, 0, 0), 12, func(int) string { return address }))
	rulestest.Must(0, home.Found(root, founded, func(int) home.Config { return home.Config{Listen: address, API: freeAddress(t)} }))
	dir := home.NodeDir(root, 0)
	startIn := func(epoch uint64) error {
		ended, stop := context.WithCancel(t.Context())
		stop()
		return Run(ended, dir, Options{ClockOffset: time.Until(founded.Genesis.StartOf(epoch)) + time.Second, Log: slog.New(slog.DiscardHandler)})
	}
	wantRefusal := func(epoch uint64, fix string) {
		t.Helper()
		if err := startIn(epoch); err == nil || !strings.Contains(err.Error(), fix) {
			t.Fatalf("in epoch %d it does not say %q: %v", epoch, fix, err)
		}
	}
	before := rulestest.Must(os.ReadDir(dir))
	wantRefusal(1, "`tallyfold authority vote trust none`")
	if after := rulestest.Must(os.ReadDir(dir)); len(after) != len(before) {
		t.Errorf("a refusal has made %v of %v", after, before)
	}

	w := &rulestest.Network{Version: rules.New(founded.Genesis, sig.NewNetwork(founded.Genesis.ID()), founded.Roster), Founded: founded}
	named := w.Next(namedIn, func(d *roster.Draft) { d.ChangePolicy(w.Genesis).TrustOnly(0) }).Roster
	rulestest.Must(0, home.WriteRoster(dir, named))
	for epoch := uint64(1); epoch < namedIn; epoch++ {
		wantRefusal(epoch, "Start again at "+w.Genesis.StartOf(namedIn).UTC().Format(time.RFC3339))
	}
	if err, bar := startIn(namedIn), rules.Bar(w.Genesis, founded.Roster, named); err != nil || bar <= 4 {
		t.Errorf("with the trust named, the bar is %d, and the start gives %v", bar, err)
	}
}
