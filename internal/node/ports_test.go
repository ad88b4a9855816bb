package node

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/mail/inlet"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/node/access"
	"tallyfold.org/tallyfold/internal/node/home"
)

type echo struct{}

func (echo) Answer(reply, question []byte) []byte { return append(reply, question...) }

func TestAPortAnswersOnlyItsClients(t *testing.T) {
	handle := guard(access.Networks{netip.MustParsePrefix("192.0.2.0/24")}, &inlet.Door{}, echo{})
	for from, want := range map[string]string{"127.0.0.1": "hello", "192.0.2.7": "hello", "198.51.100.7": ""} {
		if got := handle(nil, []byte("hello"), netip.MustParseAddr(from), time.Now()); string(got) != want {
			t.Errorf("%s got %q, want %q", from, got, want)
		}
	}
}

func TestThePyzorPortOpensAndRefusesOnceClaimsAreDropped(t *testing.T) {
	h := &home.Home{Genesis: &genesis.Genesis{Policy: genesis.Policy{Schemes: []string{"stamp", "claim"}}}}
	h.Config.Pyzor.Listen = "127.0.0.1:0"
	d := &driver{}
	d.policy.Store(&genesis.Policy{Schemes: []string{"stamp"}})
	p, err := openPorts(h, d, nil, nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer p.open[0].Close()
	for _, op := range []string{"check", "info", "report"} {
		question := "Op: " + op + "\nOp-Digest: " + trialPrint + "\nThread: 4711\nPV: 2.1\n\n"
		handle, _ := p.open[0].newHandler(nil)
		if got := handle(nil, []byte(question), netip.MustParseAddr("127.0.0.1"), time.Now()); !strings.HasPrefix(string(got), "Code: 403") {
			t.Errorf("%s: %q", op, got)
		}
	}
}
