// Package meeting lets the machines of one run wait for each other, and pool what they know.
//
// At a meeting each machine hands in one note, and gets everybody's. Nobody is
// told what to do: every machine runs the same program, and works out its own
// part from the notes. Machine 0 keeps them, and takes none but from the run's hosts.
package meeting

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"
)

const (
	port         = "9998"
	maxNoteBytes = 1 << 20
	retryEvery   = 200 * time.Millisecond
	// travelTime is allowed for a request and its answer, beyond the wait for others.
	travelTime = 10 * time.Second
)

// Notes is what was handed in, by machine. One that came too late has none.
type Notes map[int]json.RawMessage

// Place is one machine's way to the meetings of a run.
type Place struct {
	url    string
	client *http.Client
	server *http.Server // on machine 0
}

// Open is given the same hosts and name on every machine. The name keeps a run apart from the one before.
func Open(hosts []string, self int, name string) (*Place, error) {
	if self < 0 || self >= len(hosts) {
		return nil, fmt.Errorf("the host index is %d; it must be from 0 to %d", self, len(hosts)-1)
	}
	address := net.JoinHostPort(hosts[0], port)
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(hosts[self])}, Timeout: travelTime / 2}
	p := &Place{
		url:    "http://" + address + "/" + name,
		client: &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext}},
	}
	if self > 0 {
		return p, nil
	}
	listener, err := net.Listen("tcp4", address)
	if err != nil {
		return nil, fmt.Errorf("opening the machines' meeting place: %w", err)
	}
	routes := http.NewServeMux()
	routes.Handle("POST /"+name, newKeeper(hosts))
	p.server = &http.Server{Handler: routes, ReadHeaderTimeout: travelTime}
	go p.server.Serve(listener) // It ends with Close.
	return p, nil
}

// Close lets the answers that are on their way arrive.
func (p *Place) Close() {
	p.client.CloseIdleConnections()
	if p.server != nil {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = p.server.Shutdown(ctx) // Whoever is still waiting waits in vain.
		_ = p.server.Close()
	}
}

// Meet hands in a note on a topic that is new, and waits for the others: for all that
// came to the last meeting, until so long after the first came. It fails if machine 0 is not there by then.
func (p *Place) Meet(ctx context.Context, topic string, note any, patience time.Duration) (Notes, error) {
	body, err := json.Marshal(note)
	if err != nil {
		return nil, err
	}
	query := url.Values{"topic": {topic}, "patience": {patience.String()}}.Encode()
	for deadline := time.Now().Add(patience); ; time.Sleep(retryEvery) {
		notes, err := p.post(ctx, query, body, patience)
		if err == nil {
			return notes, nil
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			return nil, fmt.Errorf("meeting the other machines, at machine 0: %w", err)
		}
	}
}

func (p *Place) post(ctx context.Context, query string, note []byte, patience time.Duration) (notes Notes, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience+travelTime)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, p.url+"?"+query, bytes.NewReader(note))
	if err != nil {
		return nil, err
	}
	resp, err := p.client.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil, errors.New(resp.Status + "; all must have the same trace, --hosts and --start")
	}
	err = json.NewDecoder(resp.Body).Decode(&notes)
	return notes, err
}

// keeper holds the notes.
type keeper struct {
	hosts []string

	mu       sync.Mutex
	absent   map[int]bool // missed a meeting, and has not been heard from since
	meetings map[string]*meeting
}

type meeting struct {
	notes   Notes
	minutes []byte // the notes in JSON, once it is over
	over    chan struct{}
}

func newKeeper(hosts []string) *keeper {
	return &keeper{hosts: hosts, absent: map[int]bool{}, meetings: map[string]*meeting{}}
}

func (k *keeper) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	machine := slices.Index(k.hosts, host)
	if machine < 0 {
		w.WriteHeader(http.StatusForbidden)
		return
	}
	note, readErr := io.ReadAll(http.MaxBytesReader(w, r.Body, maxNoteBytes))
	patience, err := time.ParseDuration(r.URL.Query().Get("patience"))
	if readErr != nil || err != nil || !json.Valid(note) {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	m := k.attend(r.URL.Query().Get("topic"), machine, note, patience)
	select {
	case <-m.over:
		_, _ = w.Write(m.minutes) // A machine that misses them asks again.
	case <-r.Context().Done():
	}
}

func (k *keeper) attend(topic string, machine int, note []byte, patience time.Duration) *meeting {
	k.mu.Lock()
	defer k.mu.Unlock()
	m := k.meetings[topic]
	if m == nil {
		m = &meeting{notes: Notes{}, over: make(chan struct{})}
		k.meetings[topic] = m
		time.AfterFunc(patience, func() {
			k.mu.Lock()
			defer k.mu.Unlock()
			k.end(m)
		})
	}
	delete(k.absent, machine)
	if m.notes[machine] = note; len(m.notes)+len(k.absent) >= len(k.hosts) {
		k.end(m)
	}
	return m
}

func (k *keeper) end(m *meeting) {
	if m.minutes != nil {
		return
	}
	for machine := range k.hosts {
		if m.notes[machine] == nil {
			k.absent[machine] = true
		}
	}
	m.minutes, _ = json.Marshal(m.notes) // Each note is valid.
	close(m.over)
}
