package cli

import (
	"crypto/rand"
	"path/filepath"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
)

func TestAGatewaysMilterStartsAfterItsStampsAreVotedOut(t *testing.T) {
	for name, retire := range map[string]bool{"its source is retired": true, "stamps are dropped": false} {
		g, dir := genesis.Defaults(), t.TempDir()
		g.Start, g.Schemes = time.Now().Truncate(time.Second), []string{"stamp", "claim"}
		w, err := founding.New(rand.Reader, g, roster.DefaultSizes(5, 0, 0), 5, nil)
		authoritytest.Check(t, err)
		authoritytest.Check(t, home.Found(dir, w, func(int) home.Config { return home.Config{Listen: ":7400", API: home.DefaultAPI} }))
		o := milterOptions{dir: home.NodeDir(dir, 0), source: home.SourceDir(dir)}
		authoritytest.Check(t, home.WriteChain(o.dir, extend(t, w, func(d *roster.Draft) {
			if policy := d.ChangePolicy(w.Genesis); retire {
				policy.Sources = []sig.PublicKey{{}, sig.FromSeed([32]byte{2}).Public()}
			} else {
				policy.Schemes = []string{"claim"}
			}
		})))
		if gateway, err := o.openGateway(); gateway == nil {
			t.Errorf("%s: %v", name, err)
		}
		o.source = filepath.Join(dir, "stranger")
		authoritytest.Check(t, home.WriteKey(o.source, sig.FromSeed([32]byte{1})))
		authoritytest.Check(t, home.WriteTicketSecret(o.source, w.TicketSecret))
		if _, err := o.openGateway(); err == nil {
			t.Errorf("%s: it took a key that was never a source's", name)
		}
	}
}
