package link

import (
	"bytes"
	"crypto/rand"
	"io"
	"testing"

	"tallyfold.org/tallyfold/internal/network/sig"
)

func TestOnlyTheMemberThatWasAskedCanGiveAPage(t *testing.T) {
	member, err := Listen(Config{Address: "127.0.0.1:0", Files: func(io.Writer) error { return nil }, Past: func(query []byte) ([]byte, error) { return query, nil }})
	must(t, err)
	defer member.Close()
	key, err := sig.Generate(rand.Reader)
	must(t, err)
	member.SetIdentity(1, key)
	member.SetNeighbours(nil)
	member.Poll(func(Event) {}) // It accepts from now on.
	guest, err := Listen(Config{})
	must(t, err)
	defer guest.Close()
	address, query := member.listener.Addr().String(), bytes.Repeat([]byte{7}, queryBytes)
	if page, err := guest.FetchPast(t.Context(), 1, address, key.Public(), query); err != nil || !bytes.Equal(page, query) {
		t.Errorf("the member gave %v, %v", page, err)
	}
	if page, err := guest.FetchPast(t.Context(), 1, address, guest.credentials.Load().key.Public(), query); err == nil {
		t.Errorf("it took %v for another's page", page)
	}
}
