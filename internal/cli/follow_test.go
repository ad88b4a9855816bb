package cli

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/home"
)

// A follower "believes no member" (docs/operating.md), and the compose file runs `follow` at every start. Its folder
// has all that it needs, so the one member named there must not be able to keep it from starting.
func TestOneSlowMemberCannotKeepAFollowerFromStarting(t *testing.T) {
	params, dir := genesis.Defaults(), t.TempDir()
	params.Start = time.Now().Truncate(time.Second)
	w, err := founding.New(rand.Reader, params, roster.DefaultSizes(5, 0, 0), 5, nil)
	liar, err2 := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(err, err2); err != nil {
		t.Fatal(err)
	}
	defer liar.Close()
	if err := errors.Join(home.WriteGenesis(dir, w.Genesis), home.WriteRoster(dir, w.Roster), home.WriteConfig(dir, home.Config{Follower: true, API: home.DefaultAPI})); err != nil {
		t.Fatal(err)
	}
	go func() {
		conn, err := liar.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		for err = binary.Write(conn, binary.BigEndian, uint32(genesis.MaxSize)); err == nil; time.Sleep(2 * time.Second) {
			_, err = conn.Write([]byte(" "))
		}
	}()

	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	err = followOptions{dir: dir}.prepare(ctx, io.Discard, fmt.Sprintf("%x@%s", w.Genesis.ID(), liar.Addr()))
	if err != nil || ctx.Err() != nil {
		t.Errorf("after 40 s it has not started, and at this pace the first part takes %v; error: %v", genesis.MaxSize*2*time.Second, err)
	}
}
