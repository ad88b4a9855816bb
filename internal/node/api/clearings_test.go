package api

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clearing"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/node/pleas"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// pleader is member 0 of four. Member 1 has asked to clear $A, and one more is needed.
type pleader struct {
	*fake
	client string
}

func (pleader) Signer() (clearing.Signer, bool) { return clearing.Signer{}, true }
func (pleader) Spread(*clearing.Plea) bool      { return true }
func (pleader) Current() (time.Time, error)     { return rulestest.Start, nil }

func (p pleader) Standing() (peer.Standing, clock.Time) {
	return p.standing, clock.Time{Wall: rulestest.Start}
}

func newPleader(t *testing.T) *pleader {
	n, dir := rulestest.New(4), t.TempDir()
	p, net := &pleader{newFakeIn(dir), "127.0.0.1:1"}, n.Version.Network
	p.local.Clearings = clearing.NewBook(clearing.NewVoices(n.Genesis, rulestest.Must(roster.NewChain(n.Genesis, net, n.Roster)), n.Roster), rulestest.Start)
	p.local.Pleas = pleas.Open(dir, net, p.local.Clearings, p, slog.New(slog.DiscardHandler))
	change := rulestest.Must(clearing.NewChange([][]byte{stamped(0xaa).Fingerprint()}, "wanted", rulestest.Start, time.Hour, false))
	other := rulestest.Must(clearing.Author{Network: net, Signer: clearing.Signer{Member: 1}, Key: n.Key(1), Roster: 1}.Revise(nil, rulestest.Start, change))
	if home.WriteKey(dir, n.Key(0)) != nil || p.local.Clearings.Put(other) != nil {
		t.Fatal("no key, or no plea")
	}
	api := New(n.Genesis, p, p.local)
	p.handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.RemoteAddr = p.client
		api.ServeHTTP(w, r)
	})
	return p
}

func (p *pleader) expect(t *testing.T, request string, code int, want string) {
	t.Helper()
	if w := p.call(request); w.Code != code || !strings.Contains(w.Body.String(), fingerprints.Replace(want)) {
		t.Errorf("%s: got %d %s, want %d %s", request, w.Code, w.Body, code, want)
	}
}

func TestAClearedItemKeepsItsStatusAndCountInEveryAnswer(t *testing.T) {
	p := newPleader(t)
	changes := func() string {
		var reset client.Changes
		_ = json.Unmarshal(p.call("GET /v1/changes").Body.Bytes(), &reset) // The next call shows whether it worked.
		return "GET /v1/changes?cursor=" + reset.Cursor
	}
	since := changes()
	p.expect(t, "GET /v1/clearings", 200, `"clearings":[]`)
	p.expect(t, "GET /v1/clearings?show=asked", 200, `[{"fingerprint":"$A","cleared":false,"members":1,"authorities":0,"reason":"wanted"}]`)
	p.expect(t, `POST /v1/clearings {"fingerprints":["$A"]}`, 200, `"cleared":true,"until":"2027-01-01T01:00:00Z","members":2`)
	p.expect(t, "GET /v1/clearings", 200, `"own":true}]`)
	for _, request := range []string{"GET /v1/items/$A", `POST /v1/lookups {"fingerprints":["$A"]}`} {
		p.expect(t, request, 200, `"status":"popular","count":9,"counted_in":6,"cleared":true`)
	}
	for _, request := range []string{"GET /v1/popular", "GET /v1/search", since} {
		p.expect(t, request, 200, `"count":9,"counted_in":6,"cleared":true,"status":"popular"`)
	}
	since = changes()
	p.expect(t, `POST /v1/clearings {"fingerprints":["$A"],"undo":true}`, 200, `"cleared":false`)
	p.expect(t, since, 200, `"count":9,"counted_in":6,"status":"popular"}]`)
}

func TestBadRequestsToClear(t *testing.T) {
	p := newPleader(t)
	for body, want := range map[string]string{
		`{}`:                                       "give a",
		`{"fingerprints":["xy"]}`:                  "in hex",
		`{"fingerprints":["abcd"]}`:                "16",
		`{"fingerprints":["$A"],"for_s":-1}`:       "for_s",
		`{"fingerprints":["$A"],"for_s":99999999}`: "365 days",
		`{"message":"U3ViamVjdDogaGkKCm9rCg=="}`:   "no keys",
	} {
		p.expect(t, "POST /v1/clearings "+body, 400, want)
	}
	p.expect(t, `POST /v1/clearings {"fingerprints":["$A"],"undo":true}`, 409, "nothing to undo")
	p.expect(t, "POST /v1/pleas rubbish", 400, "no plea")
	p.expect(t, "GET /v1/clearings?show=all", 400, "cleared or asked")
	p.client = "192.0.2.1:1"
	p.expect(t, `POST /v1/clearings {"fingerprints":["$A"]}`, 403, "loopback")
	p.expect(t, "GET /v1/clearings/$A", 200, `"members":1,`)
}

// unheard waits in vain for its neighbours.
type unheard struct{ *pleader }

func (unheard) Spread(*clearing.Plea) bool {
	time.Sleep(pleas.SpreadWithin)
	return false
}

func TestARequestThatCannotSpreadIsSaidToBeOnThisDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, n, dir := newPleader(t), rulestest.New(4), t.TempDir()
		if err := home.WriteKey(dir, n.Key(0)); err != nil {
			t.Fatal(err)
		}
		p.local.Pleas = pleas.Open(dir, n.Version.Network, p.local.Clearings, unheard{p}, slog.New(slog.DiscardHandler))
		api := New(n.Genesis, p, p.local)
		p.handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.RemoteAddr = p.client
			api.ServeHTTP(w, r)
		})
		p.expect(t, clearA, 503, "on this node's disk")
		time.Sleep(pleas.SpreadWithin)
	})
}
