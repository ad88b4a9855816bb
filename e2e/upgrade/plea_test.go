package upgrade

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/clearing"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/pleas"
)

// A plea's mark is in its name and its first byte.
func TestAPleaIsWrittenAsItsGoldenFileHasIt(t *testing.T) {
	network, key, made := sig.NewNetwork([32]byte{1}), sig.FromSeed([32]byte{2}), time.Unix(1_800_000_000, 0)
	request := clearing.Request{
		Keys: []string{strings.Repeat("a", 20), strings.Repeat("b", 64)}, Reason: "the parish newsletter", Made: made.Unix(), Until: made.Unix() + 86400,
	}
	for name, signer := range map[string]clearing.Signer{"member": {Member: 300}, "authority": {Authority: key.Public()}} {
		written, err := clearing.Author{Network: network, Signer: signer, Key: key, Roster: 9}.Revise(nil, made, clearing.Change{Request: request})
		if err != nil {
			t.Fatal(err)
		}
		kept, err := pleas.ReadOwn(filepath.Join("testdata", name), network)
		if kept == nil || !slices.Equal(kept.Bytes(), written.Bytes()) {
			t.Fatalf("the plea of the %s is now written as %x (%v)", name, written.Bytes(), err)
		}
		if request.Under = 0; signer.IsAuthority() {
			request.Under = 9
		}
		if err := same("its requests", kept.Requests, []clearing.Request{request}); err != nil {
			t.Error(err)
		}
		later, err := clearing.Author{Network: network, Signer: signer, Key: key, Roster: 10}.Revise(kept, made)
		if err != nil {
			t.Fatal(err)
		}
		if err := same("its requests, once signed again", later.Requests, kept.Requests); err != nil {
			t.Error(err)
		}
	}
}
