package e2e

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/node/link"
)

func TestBadInput(t *testing.T) {
	t.Parallel()
	c := start(t, usualEpoch).Cluster
	for _, tc := range []struct {
		name string
		send func(network)
	}{
		{"malformed requests", malformedRequests},
		{"bad evidence", badEvidence},
		{"a second process", secondProcess},
		{"not TLS", notTLS},
		{"a stranger", stranger},
		{"malformed frames", malformedFrames},
	} {
		t.Run(tc.name, func(t *testing.T) { tc.send(network{c, t}) })
	}
	n, m := network{c, t}, newMessage("after it all")
	n.deliver(m, client.WaitDisk, 0, 1, 2, 3)
	n.awaitListed(0, m, threshold)
}

func malformedRequests(n network) {
	for _, tc := range []struct {
		method, path, body string
		code               int
		says               string
	}{
		{"POST", "/v1/observations", `{"observations": [`, 400, "malformed"},
		{"POST", "/v1/observations", strings.Repeat(" ", 4<<20+1), 413, "is over"},
		{"GET", "/v1/items/abcd", "", 400, "16 to 64 bytes"},
		{"GET", "/v1/items/" + newMessage("").fingerprint + "/tally?epoch=999", "", 404, "not kept"},
		{"GET", "/v1/reports/" + newMessage("").fingerprint, "", 404, "no report"},
		{"DELETE", "/v1/popular", "", 405, "takes GET"},
		{"POST", "/v1/roster", "junk", 400, "not a roster"},
	} {
		request, err := http.NewRequestWithContext(n.t.Context(), tc.method, n.API(0)+tc.path, strings.NewReader(tc.body))
		n.must(err)
		answer, err := http.DefaultClient.Do(request)
		n.must(err)
		body, err := io.ReadAll(answer.Body)
		n.must(errors.Join(err, answer.Body.Close()))
		if text := string(body); answer.StatusCode != tc.code || !strings.Contains(text, tc.says) || !strings.Contains(text, `"stale":`) {
			n.t.Errorf("%s %s: got %d %s, want %d saying %q", tc.method, tc.path, answer.StatusCode, text, tc.code, tc.says)
		}
	}
}

func badEvidence(n network) {
	good := newMessage("good")
	dated := func(d time.Duration) client.Observation {
		return n.stamped(0, message{newMessage(d.String()).fingerprint, good.at.Add(d)})[0]
	}
	cases := []struct {
		name        string
		observation client.Observation
		accepted    bool
	}{
		{"no stamp", client.Observation{Fingerprint: newMessage("bare").fingerprint}, false},
		{"another peer's stamp", n.stamped(1, newMessage("borrowed"))[0], false},
		{"another message's stamp", client.Observation{Fingerprint: newMessage("forged").fingerprint, Evidence: n.stamped(0, good)[0].Evidence}, false},
		{"a good stamp", n.stamped(0, good)[0], true},
		{"an expired stamp", dated(-time.Hour), false},
		{"a stamp from the future", dated(time.Hour), false},
		{"a claim", client.Observation{Fingerprint: good.fingerprint, Scheme: "claim"}, true},
	}
	var batch []client.Observation
	for _, tc := range cases {
		batch = append(batch, tc.observation)
	}
	got, err := n.client(0).Observe(n.t.Context(), batch, client.WaitDisk)
	n.must(err)
	for i, tc := range cases {
		if r := got.Results[i]; (r.Error == "") != tc.accepted {
			n.t.Errorf("%s: got %+v", tc.name, r)
		}
	}
}

func secondProcess(n network) {
	output, err := n.tallyfold("", "run", "--dir", n.node(0).Dir)
	if err == nil || !strings.Contains(output, "another") {
		n.t.Errorf("got %v: %s", err, output)
	}
}

func notTLS(n network) {
	n.awaitCounted("link_drops_handshake", func() {
		conn, err := net.Dial("tcp", n.node(0).Address)
		n.must(err)
		defer conn.Close()
		n.must(conn.SetDeadline(time.Now().Add(patience)))
		_, err = conn.Write([]byte("GET / HTTP/1.0\r\n\r\n"))
		n.must(err)
		if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
			n.t.Fatal("the node kept the connection")
		}
	})
}

func stranger(n network) {
	key, err := sig.Generate(rand.Reader)
	n.must(err)
	mesh := n.pose(1, key, "127.0.0.1:0")
	n.awaitCounted("link_drops_stranger", func() {
		mesh.Poll(func(e link.Event) {
			if e.Kind == link.Frame {
				n.t.Error("the node spoke to a stranger")
			}
		})
	})
}

func malformedFrames(n network) {
	const traitor = peers - 1
	keys, err := home.ReadKeys(n.node(traitor).Dir)
	n.must(err)
	n.each(n.Kill, traitor)
	mesh := n.pose(traitor, keys[0], n.node(traitor).Address)
	n.awaitCounted("malformed_frames", func() {
		mesh.Poll(func(link.Event) {})
		mesh.Send(0, []byte("\xff\xff\xff not a frame"))
	})
}

// pose opens links to node 0 as the peer with that id and key.
func (n network) pose(id roster.ID, key *sig.PrivateKey, listen string) *link.Mesh {
	mesh, err := link.Listen(link.Config{Address: listen, Network: n.Genesis().ID()})
	n.must(err)
	n.t.Cleanup(func() { mesh.Close() })
	target, _ := n.Roster().Member(0)
	mesh.SetIdentity(id, key)
	mesh.SetNeighbours([]link.Neighbour{{ID: 0, Keys: []sig.PublicKey{target.Key}, Addresses: []string{target.Address}}})
	return mesh
}

// awaitCounted provokes node 0 until one of its counters goes up.
func (n network) awaitCounted(counter string, provoke func()) {
	n.t.Helper()
	before := n.current(0).Counters[counter]
	n.eventually(func() error {
		provoke()
		if n.current(0).Counters[counter] == before {
			return fmt.Errorf("%s is still %d", counter, before)
		}
		return nil
	})
}
