package api

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
)

func (f *fake) client(t *testing.T) *client.Client {
	server := httptest.NewServer(f.handler)
	t.Cleanup(server.Close)
	return client.New(server.URL, server.Client())
}

func TestClientReadsEveryPage(t *testing.T) {
	f := newFake()
	for i := range 2 * maxPage {
		item, _ := f.handler.(*server).item(fmt.Sprintf("%032x", i), []string{"stamp", "claim"}[i%2])
		f.list.Add(list.Entry{Item: item, Count: 4, CountedIn: 7})
	}
	page, err := f.client(t).AllPopular(t.Context())
	distinct := map[client.Entry]bool{}
	for _, e := range page.Items {
		distinct[e] = true
	}
	if want := f.list.Len(); err != nil || len(page.Items) != want || len(distinct) != want {
		t.Errorf("got %d entries, %d distinct, of %d: %v", len(page.Items), len(distinct), want, err)
	}
}

func TestRosters(t *testing.T) {
	params := genesis.Defaults()
	params.Start = time.Now().Truncate(time.Second)
	w, err := founding.New(rand.Reader, params, roster.DefaultSizes(7, 0, 0), 7, nil)
	if err != nil {
		t.Fatal(err)
	}
	f := newFake()
	f.roster = w.Roster
	c := f.client(t)
	encoded, err := c.Roster(t.Context(), 0)
	if err != nil || !bytes.Equal(encoded, w.Roster.Encode()) {
		t.Fatalf("got %d bytes, %v", len(encoded), err)
	}
	for refusal, want := range map[error]int{
		nil: http.StatusOK, roster.ErrKnown: http.StatusOK, roster.ErrUnsigned: http.StatusBadRequest,
		roster.ErrOld: http.StatusConflict, roster.ErrConflict: http.StatusConflict, roster.ErrGap: http.StatusConflict,
	} {
		f.rosterErr = refusal
		_, err := c.AddRoster(t.Context(), encoded)
		code := http.StatusOK
		if refused, ok := errors.AsType[*client.Error](err); ok {
			code = refused.Code
		} else if err != nil {
			t.Fatal(err)
		}
		if code != want {
			t.Errorf("%v: got %d, want %d", refusal, code, want)
		}
	}
}
