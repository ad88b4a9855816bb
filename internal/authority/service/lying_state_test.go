package service

import (
	"bytes"
	"context"
	"crypto/tls"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/authoritytest"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// An authority of four reads up to 73 MB of another's state, every 4.7 s.
func TestALiarsStateCostsLittleMemory(t *testing.T) {
	list := func(before, element string, count int, after string) []byte {
		return slices.Concat([]byte(before), bytes.Repeat([]byte(element+","), count), []byte(element+after))
	}
	t.Run("a ballot of empty changes", func(t *testing.T) {
		hearLiar(t, list(`{"ballot":{"authority":3,"changes":[`, `{}`, 3_900_000, `]}}`), 20)
	})
	t.Run("as many as fit in a ballot's bytes", func(t *testing.T) {
		hearLiar(t, list(`{"ballot":{"authority":3,"changes":[`, `{}`, 1_700_000, `]}}`), 20)
	})
	t.Run("a lock of empty votes", func(t *testing.T) {
		hearLiar(t, list(`{"votes":{"members":{"lock":{"votes":[`, `""`, 3_900_000, `]}}}}`), 6)
	})
	t.Run("the longest proposal", func(t *testing.T) {
		if testing.Short() {
			t.Skip("it reads 73 MB")
		}
		value := bytes.Repeat([]byte("AAAA"), stateLimit(4)/4-100)
		hearLiar(t, slices.Concat([]byte(`{"votes":{"members":{"value":"`), value, []byte(`"}}}`)), 6)
	})
}

// hearLiar fails the test if a state takes more than so many times its size to hear.
func hearLiar(t *testing.T, state []byte, times int64) {
	h := newHall(t, 4, 4, time.Minute)
	liar := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(state) }))
	liar.Listener = tls.NewListener(liar.Listener, remote.TLS(h.keys[3]))
	liar.Start()
	defer liar.Close()
	h.configure(0)
	s, err := open(h.folder(0), slog.New(slog.DiscardHandler))
	check(t, err)
	other := remote.Contact{Key: h.keys[3].Public(), Address: liar.Listener.Addr().String()}
	v := visitor{service: s, other: other, client: remote.Dial(s.key, other)}
	defer v.client.Close()

	before, peak := liveHeap(), int64(0)
	hearing, heard := context.WithCancel(t.Context())
	go func() {
		defer heard()
		_ = v.hear(hearing) // To refuse it is right.
	}()
	for remote.Sleep(hearing, 5*time.Millisecond) {
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		peak = max(peak, int64(stats.HeapAlloc)-before)
	}
	if peak > times*int64(len(state)) {
		t.Errorf("hearing a state of %d MB took %d MB of memory", len(state)/1e6, peak/1e6)
	}
}

// The network's only founder can sign any history from genesis on. It offers one without end.
func TestAFormerQuorumCannotSendAChainWithoutEnd(t *testing.T) {
	h := newHall(t, 1, 1, time.Minute)
	signers := &h.genesis.Policy
	after := func(r *roster.Roster) *roster.Roster {
		next, err := r.Next(r.FromEpoch + 1).Roster()
		check(t, err)
		next, err = founding.SignWith(next, signers, h.net, h.keys)
		check(t, err)
		return next
	}
	receive := func(parts [][]byte) (unread int) {
		var offer bytes.Buffer
		check(t, roster.WriteParts(&offer, parts...))
		_, _ = roster.Receive(&offer, h.genesis, h.net, 1) // The offer has no end, so it fails anyway.
		return offer.Len()
	}
	versions := [][]byte{h.first.Seal().Encode(), nil, h.first.Encode()}
	for r := h.first; len(versions) < 100; {
		next := after(r)
		versions, r = append(versions, next.Difference(r)), next
	}
	if receive(versions) == 0 {
		t.Error("it read a hundred versions")
	}

	// Many sources make a seal large.
	policy := h.genesis.Policy.Clone()
	for i := range 200 {
		policy.Sources = append(policy.Sources, authoritytest.Card(i).Key)
	}
	var seals [][]byte
	for r, size := h.first, 0; size < 5<<20; size += len(seals[0]) {
		draft := r.Amend()
		draft.Policy = policy
		large, err := draft.Roster()
		check(t, err)
		r, signers = after(large), policy
		seals = append(seals, r.Seal().Encode())
	}
	if receive(seals) == 0 {
		t.Errorf("it kept %d seals", len(seals))
	}
}
