package node

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/authority/service"
	"tallyfold.org/tallyfold/internal/clearing"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/exposition"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/node/pleas"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

func TestAMemberWithAnEmptyDiskGetsAPleaFromItsAuthority(t *testing.T) {
	t.Parallel()
	tr, dir, address := newTrial(t, 2*time.Second, 0), t.TempDir(), freeAddress(t)
	network, key := sig.NewNetwork(tr.Genesis.ID()), tr.Authorities[0]
	change := rulestest.Must(clearing.NewChange([][]byte{make([]byte, 20)}, "", time.Now(), time.Hour, false))
	author := clearing.Author{Network: network, Signer: clearing.Signer{Authority: key.Public()}, Key: key, Roster: 1}
	plea := rulestest.Must(author.Revise(nil, time.Now(), change))
	tr.must(errors.Join(home.WriteGenesis(dir, tr.Genesis), home.WriteRoster(dir, tr.Roster), home.WriteKey(dir, key), pleas.WriteOwn(dir, plea)))
	tr.must(os.WriteFile(filepath.Join(dir, "authority.toml"), []byte("address = '"+address+"'\nlisten = '"+address+"'\n"), 0o644))
	tr.start(0, 1, 2, 3, 4)
	tr.awaitReady(0, 1, 2, 3, 4)
	tr.stop(0, 1, 2, 3, 4)
	for i := range trialPeers {
		tr.must(os.RemoveAll(tr.data(i)))
		tr.must(remote.WriteDirectory(home.NodeDir(tr.dir, i), []remote.Contact{remote.NewContact(network, key, address, time.Now())}))
	}

	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- service.Run(ctx, dir, exposition.Port{}, slog.New(slog.DiscardHandler)) }()
	tr.start(0, 1, 2, 3, 4)
	for i := range trialPeers {
		tr.until("the plea to be back", func() bool {
			got, _ := tr.client(i).Plea(t.Context(), key.Public().String())
			return bytes.Equal(got, plea.Bytes())
		})
	}
	cancel()
	tr.must(<-ended)
}
