package service

import (
	"crypto/tls"
	"net/http"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/authority/remote"
)

func TestAnOlderProgramIsRefusedByName(t *testing.T) {
	h := newHall(t, 1, 1, time.Minute)
	defer h.start(0)()
	c := remote.Dial(h.peers[0], h.contacts[0])
	defer c.Close()
	if _, err := c.Get(t.Context(), "/v1/genesis", remote.MaxMessage); err == nil || !strings.Contains(err.Error(), "install a newer tallyfold") {
		t.Errorf("an older peer is told: %v", err)
	}

	l := listen(t)
	old := &http.Server{Handler: http.NewServeMux()}
	defer old.Close()
	go old.Serve(tls.NewListener(l, remote.TLS(h.peers[0])))
	c = remote.Dial(h.peers[0], remote.Contact{Key: h.peers[0].Public(), Address: l.Addr().String()})
	defer c.Close()
	if _, err := c.Get(t.Context(), remote.GenesisPath, remote.MaxMessage); err == nil || !strings.Contains(err.Error(), "an older tallyfold") {
		t.Errorf("of an older authority: %v", err)
	}
}
