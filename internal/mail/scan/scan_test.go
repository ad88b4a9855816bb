package scan

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/emersion/go-msgauth/dkim"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/mail/judge"
	"tallyfold.org/tallyfold/internal/mail/stock"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/access"
)

const (
	text  = "Our warehouse must be empty by Friday, so every watch in it is yours for a tenth of its price, with free delivery to your door.\r\n"
	plain = "From: Shop <Shop@mail.watches.example>\r\nSubject: =?iso-8859-1?q?Cr=E8me?=\r\n\r\n" + text
	list  = "List-Id: Chess <chess.lists.example>\r\n"
)

var (
	quiet      = slog.New(slog.DiscardHandler)
	signingKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
)

// everyDomainsKey publishes the one signing key under every name.
func everyDomainsKey(context.Context, string) ([]string, error) {
	return []string{"v=DKIM1; k=ed25519; p=" + base64.StdEncoding.EncodeToString(signingKey.Public().(ed25519.PublicKey))}, nil
}

func signedBy(domain, message string) string {
	var out bytes.Buffer
	if err := dkim.Sign(&out, strings.NewReader(message), &dkim.SignOptions{Domain: domain, Selector: "mail", Signer: signingKey}); err != nil {
		panic(err)
	}
	return out.String()
}

// fakeNode lists whatever has keys, unless it hangs.
type fakeNode struct {
	learner
	hangs bool
	told  client.Message
}

func (n *fakeNode) Status(context.Context) (client.Status, error) { return client.Status{}, nil }

func (n *fakeNode) Judge(ctx context.Context, m client.Message) (j client.Judgement, err error) {
	if n.told = m; n.hangs {
		<-ctx.Done()
	}
	if j.Status = client.Uncounted; len(m.Keys)+len(m.Traits) > 0 {
		j.Finding = client.Finding{Status: client.Popular, Score: 3}
	}
	return j, ctx.Err()
}

func configFor(node Node) Config {
	return Config{Node: node, Timeout: 2 * time.Second, LookupTXT: everyDomainsKey}
}

func scanWith(c Config, message string) Result {
	s := New(c)
	in := s.Receive()
	in.Write([]byte(message))
	return s.Scan(quiet, in)
}

func TestAlignment(t *testing.T) {
	const author = "mail.watches.example"
	own := signedBy(author, plain)
	for name, tc := range map[string]struct{ message, want string }{
		"unsigned":                 {plain, ""},
		"its own domain":           {own, author},
		"with bare line feeds":     {strings.ReplaceAll(own, "\r\n", "\n"), author},
		"the domain above":         {signedBy("watches.example", plain), author},
		"a sister domain":          {signedBy("bounces.watches.example", plain), author},
		"under a service's":        {signedBy("service.example", own), author},
		"a service's alone":        {signedBy("service.example", plain), ""},
		"a lookalike":              {signedBy("atches.example", plain), ""},
		"a public suffix":          {signedBy("co.uk", strings.Replace(plain, author, "watches.co.uk", 1)), ""},
		"a neighbour under one":    {signedBy("clocks.co.uk", strings.Replace(plain, author, "watches.co.uk", 1)), ""},
		"no host's name":           {signedBy("watches.example", strings.Replace(plain, "@mail.", "@é=.", 1)), ""},
		"an altered body":          {own + "P.S.\r\n", ""},
		"a second author":          {"From: boss@" + author + "\r\n" + own, ""},
		"behind endless fields":    {strings.Repeat("A: b\r\n", 1000) + own, ""},
		"behind four bad ones":     {strings.Repeat("DKIM-Signature: v=1\r\n", 4) + own, ""},
		"behind a malformed field": {"no colon\r\n" + own, ""},
	} {
		if got := scanWith(configFor(&fakeNode{}), tc.message); got.Signer != tc.want || got.Status != client.Popular {
			t.Errorf("%s: %v; want the signer %q", name, got, tc.want)
		}
	}
}

func TestWhatTheNodeIsTold(t *testing.T) {
	for name, tc := range map[string]struct {
		message    string
		listSigned bool
	}{
		"signed by the list":  {signedBy("lists.example", list+plain), true},
		"signed by another":   {signedBy("watches.example", list+plain), false},
		"added after signing": {list + signedBy("lists.example", plain), false},
	} {
		node := &fakeNode{}
		scanWith(configFor(node), tc.message)
		m := node.told
		if m.From != "shop@mail.watches.example" || m.Subject != "Crème" || m.ListID != "chess.lists.example" || m.ListSigned != tc.listSigned {
			t.Errorf("%s: %+v", name, m)
		}
	}
}

func TestAGatewayStampsEveryKey(t *testing.T) {
	key, node := sig.FromSeed([32]byte{1}), &fakeNode{}
	g := &genesis.Genesis{Policy: genesis.Policy{Schemes: []string{"stamp"}}}
	if _, err := NewGateway(g.ID(), &g.Policy, key, [32]byte{2}); err == nil {
		t.Error("took a key that genesis lacks")
	}
	g.Sources = []sig.PublicKey{key.Public()}
	c := configFor(node)
	c.Gateway, _ = NewGateway(g.ID(), &g.Policy, key, [32]byte{2})
	if scanWith(c, signedBy("watches.example", plain)); len(node.told.Keys) == 0 || len(node.told.FamiliarKeys) == 0 {
		t.Fatal("no keys")
	}
	for _, k := range append(node.told.Keys, node.told.FamiliarKeys...) {
		if k.Stamp == nil {
			t.Errorf("%+v", k)
		}
	}
	for _, k := range judge.PlanFor(node.told, false, new(stock.Stock)).Report {
		at := time.UnixMilli(node.told.AskedMS)
		if want := c.Gateway.source.Stamp(c.Gateway.network, k.Fingerprint, 0, at); !bytes.Equal(k.Stamp, want) {
			t.Errorf("the judge reports %x with another key's stamp, or none", k.Fingerprint)
		}
	}
}

func TestSlownessIsBounded(t *testing.T) {
	for name, tc := range map[string]struct {
		node, dns bool
		status    string
		took      time.Duration
	}{
		"the node": {true, false, client.Unavailable, 2 * time.Second},
		"the DNS":  {false, true, client.Popular, 3 * time.Second},
		"both":     {true, true, client.Unavailable, 5 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := configFor(&fakeNode{hangs: tc.node})
			if tc.dns {
				c.LookupTXT = func(ctx context.Context, _ string) ([]string, error) { <-ctx.Done(); return nil, ctx.Err() }
			}
			began := time.Now()
			got := scanWith(c, signedBy("service.example", signedBy("watches.example", plain)))
			if got.Status != tc.status || time.Since(began) != tc.took {
				t.Errorf("%s: %v after %v; want %+v", name, got, time.Since(began), tc)
			}
			time.Sleep(latePatience + time.Minute)
		})
	}
}

func TestASignatureCountsWhileItsOwnDNSAnswers(t *testing.T) {
	for name, tc := range map[string]struct {
		lost  func(name string, asked int32) bool
		delay time.Duration
	}{
		"one query is lost":        {lost: func(_ string, asked int32) bool { return asked == 1 }},
		"another signer is silent": {lost: func(name string, _ int32) bool { return strings.Contains(name, "service") }},
		"both are slow":            {lost: func(string, int32) bool { return false }, delay: 2500 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			var own, other atomic.Int32
			c := configFor(&fakeNode{})
			c.LookupTXT = func(ctx context.Context, name string) ([]string, error) {
				asked, answered := &own, time.After(tc.delay)
				if strings.Contains(name, "service") {
					asked = &other
				}
				if tc.lost(name, asked.Add(1)) {
					answered = nil
				}
				select {
				case <-answered:
					return everyDomainsKey(ctx, name)
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}
			if got := scanWith(c, signedBy("service.example", signedBy("watches.example", plain))); got.Signer == "" {
				t.Errorf("%s: %v", name, got)
			}
		})
	}
}

func TestAnErrorForARepeatedQueryDoesNotBeatTheKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked atomic.Int32
		c := configFor(&fakeNode{})
		c.LookupTXT = func(ctx context.Context, name string) ([]string, error) {
			if asked.Add(1) > 1 {
				return nil, &net.DNSError{IsTemporary: true}
			}
			select {
			case <-time.After(1500 * time.Millisecond):
			case <-ctx.Done():
			}
			return everyDomainsKey(ctx, name)
		}
		if got := scanWith(c, signedBy("watches.example", plain)); got.Signer == "" {
			t.Errorf("it is taken as unsigned: %v", got)
		}
	})
}

func TestAFaultCostsOneMessage(t *testing.T) {
	c := configFor(&fakeNode{})
	c.LookupTXT = func(context.Context, string) ([]string, error) { panic("a bug") }
	if got := scanWith(c, signedBy("a.example", signedBy("b.example", plain))); got.String() != "uncounted; reason=fault" {
		t.Error(got)
	}
}

func TestMessagesShareTheirRoomAndGiveItBack(t *testing.T) {
	const all = 3 * firstBufferBytes
	s, chunk := New(configFor(&fakeNode{})), make([]byte, firstBufferBytes)
	s.room = semaphore.NewWeighted(all)
	a, b := s.Receive(), s.Receive()
	for _, in := range []*Incoming{a, a, b, b, b} {
		in.Write(chunk)
	}
	if got := s.Scan(quiet, b); a.dropped != "" || got.Reason != reasonBusy {
		t.Errorf("the first is %q, and the second %v", a.dropped, got)
	}
	a.Write(make([]byte, MaxMessageBytes))
	if got := s.Scan(quiet, a); got.Reason != reasonTooLarge || !s.room.TryAcquire(all) {
		t.Errorf("a huge message is %v, or keeps its room", got)
	}
}

func TestTheScanPortServesFiltersAndNoWebPage(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	done := make(chan error)
	go func() { done <- New(configFor(&fakeNode{})).Serve(t.Context(), l, access.Gate{}, quiet) }()
	t.Cleanup(func() { <-done })
	for name, tc := range map[string]struct {
		change func(*http.Request)
		want   int
	}{
		"a filter":       {func(*http.Request) {}, http.StatusOK},
		"another site":   {func(r *http.Request) { r.Header.Set("Sec-Fetch-Site", "cross-site") }, http.StatusForbidden},
		"a rebound name": {func(r *http.Request) { r.Host = "evil.example" }, http.StatusForbidden},
	} {
		request, _ := http.NewRequest(http.MethodPost, "http://"+l.Addr().String()+"/scan", strings.NewReader(plain))
		tc.change(request)
		answer, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		if answer.Body.Close(); answer.StatusCode != tc.want {
			t.Errorf("%s: %s", name, answer.Status)
		}
	}
}

// HTTP lets a client write a list as several headers.
func TestTheScanPortReadsEveryRecipientsHeader(t *testing.T) {
	node, request := &fakeNode{}, httptest.NewRequest(http.MethodPost, "/scan", strings.NewReader(plain))
	request.Header["Recipients"] = []string{"abuse@relay.example", "reader@relay.example"}
	if New(configFor(node)).answer(httptest.NewRecorder(), request, quiet); len(node.told.Recipients) != 2 {
		t.Errorf("the node is told that it is for %v alone", node.told.Recipients)
	}
}

func TestTheScanPortPassesOverAMailboxsFirstLine(t *testing.T) {
	for line, aligned := range map[string]bool{
		"From shop@watches.example Wed Jan  6 05:00:00 2027\n": true,
		"From  Wed Jan  6 05:00:00 2027\n":                     true,
		"\ufeff":                                               true,
		"\ufeffFrom shop@watches.example\n":                    true,
		"From \r\n":                                            true,
		"From \r\n : eve@thief.example\r\n":                    false,
		"From : eve@thief.example\r\n":                         false, // That is a second From field.
		"From \t: eve@thief.example\r\n":                       false,
	} {
		node, request := &fakeNode{}, httptest.NewRequest(http.MethodPost, "/scan", strings.NewReader(line+signedBy("watches.example", plain)))
		if New(configFor(node)).answer(httptest.NewRecorder(), request, quiet); node.told.Aligned != aligned {
			t.Errorf("after %q, aligned is %v", line, node.told.Aligned)
		}
	}
}

func unprintable(r rune) bool { return r < ' ' || r > '~' }

// FuzzScan checks that no message causes a fault, or gets anything but printable ASCII into our header.
func FuzzScan(f *testing.F) {
	for _, seed := range []string{plain, signedBy("lists.example", list+signedBy("watches.example", plain)), "From: =?x?q?=?= <\r\n\r\n" + text} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, message string) {
		if got := scanWith(configFor(&fakeNode{}), message); got.Reason == reasonFault || strings.ContainsFunc(got.String(), unprintable) {
			t.Errorf("%q", got)
		}
	})
}

func TestTheNodeIsToldOnlyOfAnEnvelopeOfPlainAddresses(t *testing.T) {
	for address, told := range map[string]bool{
		" <o'hara+x@relay.example>": true, "zoë@bücher.example": true,
		"abuse@x<ada@relay.example>": false, "abuse@x:ada@relay.example;": false, "abuse@x ada": false, "abuse@(x)ada": false,
		"ada%relay.example@help.example": false, "relay.example!ada@help.example": false,
		`"ada@relay.example"@help.example`: false, "@help.example:ada@help.example": false,
	} {
		node := &fakeNode{}
		s := New(configFor(node))
		in := s.Receive()
		in.AddRecipient("abuse@relay.example")
		in.AddRecipient(address)
		if s.Scan(quiet, in); told && len(node.told.Recipients) != 2 || !told && node.told.Recipients != nil {
			t.Errorf("%s: the node is told %q", address, node.told.Recipients)
		}
	}
}

// admittedNode is a follower, peer 0, until it is given an id. It refuses no stamp meanwhile.
type admittedNode struct {
	fakeNode
	id uint32
}

func (n *admittedNode) Status(context.Context) (client.Status, error) {
	return client.Status{Peer: n.id}, nil
}

func TestAGatewayStampsForItsNodesNewId(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key, node := sig.FromSeed([32]byte{1}), &admittedNode{}
		c := configFor(node)
		c.Gateway, _ = NewGateway([32]byte{}, &genesis.Policy{Schemes: []string{"stamp"}, Sources: []sig.PublicKey{key.Public()}}, key, [32]byte{2})
		stampBy := func(s *Scanner) []byte {
			in := s.Receive()
			in.Write([]byte(plain))
			s.Scan(quiet, in)
			return node.told.Keys[0].Stamp
		}
		old := New(c)
		stampBy(old)
		node.id = 9
		time.Sleep(2 * time.Second)
		if !bytes.Equal(stampBy(old), stampBy(New(c))) {
			t.Error("the stamp is still made out to the follower")
		}
	})
}

// pausedNode is peer 9, and describes itself only once it has woken. It notes each message's date and stamp.
type pausedNode struct {
	learner
	wakesAt time.Time
	mu      sync.Mutex
	told    []string
}

func (n *pausedNode) Status(ctx context.Context) (client.Status, error) {
	select {
	case <-time.After(time.Until(n.wakesAt)):
		return client.Status{Peer: 9}, nil
	case <-ctx.Done():
		return client.Status{}, ctx.Err()
	}
}

func (n *pausedNode) Judge(ctx context.Context, m client.Message) (client.Judgement, error) {
	if time.Sleep(10 * time.Millisecond); ctx.Err() == nil { // The request is on its way.
		n.mu.Lock()
		defer n.mu.Unlock()
		n.told = append(n.told, fmt.Sprint(m.AskedMS, m.Keys[0].Stamp))
	}
	return client.Judgement{}, ctx.Err()
}

func TestAGatewayReportsWhatCameWhileItsNodeWasPaused(t *testing.T) {
	const timeout = 2 * time.Second
	key := sig.FromSeed([32]byte{1})
	gateway, _ := NewGateway([32]byte{}, &genesis.Policy{Schemes: []string{"stamp"}, Sources: []sig.PublicKey{key.Public()}}, key, [32]byte{2})
	var unpaused []string
	for _, pause := range []time.Duration{0, timeout - time.Millisecond, 2 * timeout, 4 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			node, began := &pausedNode{wakesAt: time.Now().Add(pause)}, time.Now()
			scanWith(Config{Node: node, Timeout: timeout, LookupTXT: everyDomainsKey, Gateway: gateway}, plain)
			took := time.Since(began)
			time.Sleep(pause + time.Second)
			node.mu.Lock()
			defer node.mu.Unlock()
			if pause == 0 {
				unpaused = node.told
			}
			if len(node.told) != 1 || node.told[0] != unpaused[0] || took > timeout+10*time.Millisecond {
				t.Errorf("in a pause of %v the mail waited for %v, and the node was told %v", pause, took, node.told)
			}
		})
	}
}

// limitedNode is a pausedNode that takes sightings at a node's rate, and notes the dates of the messages that it took.
type limitedNode struct {
	pausedNode
	rate  *rate.Limiter
	taken map[int64]bool
}

func (n *limitedNode) Judge(_ context.Context, m client.Message) (client.Judgement, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.rate.AllowN(time.Now(), 2*len(m.Keys)) {
		return client.Judgement{Unreported: peer.ErrOverloaded.Error()}, nil
	}
	n.taken[m.AskedMS] = true
	return client.Judgement{}, nil
}

// A gateway gets letters of three keys, during a pause and after it.
func TestMailThatWaitedIsAllReportedAndCrowdsOutNone(t *testing.T) {
	key := sig.FromSeed([32]byte{1})
	gateway, _ := NewGateway([32]byte{}, &genesis.Policy{Schemes: []string{"stamp"}, Sources: []sig.PublicKey{key.Public()}}, key, [32]byte{2})
	for name, story := range map[string]struct{ waiting, live, spent, perSecond int }{
		"beside live mail":                          {waiting: 4000, live: 800, perSecond: 80},
		"beside live mail at nearly the whole rate": {waiting: 4000, live: 16000, perSecond: 160},
		"at a node whose rate is spent":             {waiting: 100, spent: params.MailBurst, perSecond: 80},
	} {
		synctest.Test(t, func(t *testing.T) {
			gap := time.Second / time.Duration(story.perSecond)
			node := &limitedNode{rate: rate.NewLimiter(params.MailPerSecond, params.MailBurst), taken: map[int64]bool{}}
			node.wakesAt = time.Now().Add(time.Duration(story.waiting)*gap + 2*time.Second)
			node.rate.AllowN(node.wakesAt, story.spent)
			s := New(Config{Node: node, Timeout: time.Second, Gateway: gateway})
			for i := range story.waiting + story.live {
				if i == story.waiting {
					time.Sleep(time.Until(node.wakesAt))
				}
				m := client.Message{Keys: []client.Key{{Fingerprint: fmt.Append(nil, i)}, {Fingerprint: []byte("two")}, {Fingerprint: []byte("three")}}}
				go s.ask(slog.New(slog.DiscardHandler), m, time.Now())
				time.Sleep(gap)
			}
			time.Sleep(latePatience + time.Minute)
			node.mu.Lock()
			defer node.mu.Unlock()
			if len(node.taken) != story.waiting+story.live {
				t.Errorf("%s: %d of %d letters were reported", name, len(node.taken), story.waiting+story.live)
			}
		})
	}
}

// friendlyNode is a limitedNode that knows every sender that has an address, and so reports none of its mail.
type friendlyNode struct{ *limitedNode }

func (n friendlyNode) Judge(ctx context.Context, m client.Message) (client.Judgement, error) {
	if m.From != "" {
		return client.Judgement{Finding: client.Finding{Status: client.Known}}, nil
	}
	return n.limitedNode.Judge(ctx, m)
}

func TestAKnownSendersMailHoldsUpNoneThatWaited(t *testing.T) {
	const waiting, gap = 3000, time.Second / 160
	key := sig.FromSeed([32]byte{1})
	gateway, _ := NewGateway([32]byte{}, &genesis.Policy{Schemes: []string{"stamp"}, Sources: []sig.PublicKey{key.Public()}}, key, [32]byte{2})
	synctest.Test(t, func(t *testing.T) {
		node := &limitedNode{rate: rate.NewLimiter(params.MailPerSecond, params.MailBurst), taken: map[int64]bool{}}
		node.wakesAt = time.Now().Add(waiting * gap)
		s := New(Config{Node: friendlyNode{node}, Timeout: time.Second, Gateway: gateway})
		for i := range waiting + int(30*time.Second/gap) {
			letter := client.Key{Fingerprint: fmt.Append(nil, i)}
			m := client.Message{Keys: []client.Key{letter, letter, letter}}
			if i >= waiting {
				m.From = "news@club.example"
			}
			go s.ask(slog.New(slog.DiscardHandler), m, time.Now())
			time.Sleep(gap)
		}
		if synctest.Wait(); len(node.taken) != waiting {
			t.Errorf("after 30 s, %d of %d letters have been reported", len(node.taken), waiting)
		}
		time.Sleep(latePatience + time.Minute)
	})
}

// epochlessNode is a limitedNode that answers everything with 503, as a real one does until it has an epoch.
type epochlessNode struct{ *limitedNode }

func (n epochlessNode) Judge(ctx context.Context, m client.Message) (client.Judgement, error) {
	judgement, _ := n.limitedNode.Judge(ctx, m)
	why := cmp.Or(judgement.Unreported, client.TakenWithoutEpoch)
	return client.Judgement{}, &client.Error{Code: http.StatusServiceUnavailable, Message: peer.ErrNoEpoch.Error() + "; " + why}
}

// Letters come at 100 a second, during a pause of 40 s and for as long after it.
func TestNoLetterIsLostAfterAPauseAtANodeThatIsSharedOrHasNoEpoch(t *testing.T) {
	const waiting, gap = 4000, time.Second / 100
	key := sig.FromSeed([32]byte{1})
	gateway, _ := NewGateway([32]byte{}, &genesis.Policy{Schemes: []string{"stamp"}, Sources: []sig.PublicKey{key.Public()}}, key, [32]byte{2})
	for _, shared := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			node := &limitedNode{rate: rate.NewLimiter(params.MailPerSecond, params.MailBurst), taken: map[int64]bool{}}
			node.wakesAt = time.Now().Add(waiting * gap)
			c := Config{Node: node, Timeout: time.Second, Gateway: gateway}
			scanners := []*Scanner{New(c), New(c)}
			if c.Node = (epochlessNode{node}); !shared {
				scanners = []*Scanner{New(c)}
			}
			var logged strings.Builder
			log := slog.New(slog.NewTextHandler(&logged, nil))
			for i := range 2 * waiting {
				letter := client.Key{Fingerprint: fmt.Append(nil, i)}
				go scanners[i%len(scanners)].ask(log, client.Message{Keys: []client.Key{letter, letter, letter}}, time.Now())
				time.Sleep(gap)
			}
			time.Sleep(latePatience + time.Minute)
			synctest.Wait()
			if len(node.taken) != 2*waiting || logged.Len() > 0 {
				t.Errorf("shared: %v. %d of %d letters were reported, and the log has %.200q", shared, len(node.taken), 2*waiting, &logged)
			}
		})
	}
}

func TestMailThatFindsNoRoomToWaitIsLogged(t *testing.T) {
	const extra = 10
	key := sig.FromSeed([32]byte{1})
	gateway, _ := NewGateway([32]byte{}, &genesis.Policy{Schemes: []string{"stamp"}, Sources: []sig.PublicKey{key.Public()}}, key, [32]byte{2})
	synctest.Test(t, func(t *testing.T) {
		node := &limitedNode{rate: rate.NewLimiter(rate.Inf, 0), taken: map[int64]bool{}}
		node.wakesAt = time.Now().Add(time.Minute)
		var logged strings.Builder
		s, log := New(Config{Node: node, Timeout: time.Millisecond, Gateway: gateway}), slog.New(slog.NewTextHandler(&logged, nil))
		for range maxLate + extra {
			s.ask(log, client.Message{Keys: []client.Key{{Fingerprint: []byte("one")}}}, time.Now())
		}
		time.Sleep(latePatience + time.Minute)
		node.mu.Lock()
		defer node.mu.Unlock()
		if warnings := strings.Count(logged.String(), "may never be reported"); len(node.taken) != maxLate || warnings != extra {
			t.Errorf("of %d letters, %d were reported, and the log warns of %d", maxLate+extra, len(node.taken), warnings)
		}
	})
}

// frugalNode takes only stamps, or both schemes. As on a real one, a repeat costs nothing.
type frugalNode struct {
	limitedNode
	schemes []string
	seen    map[string]bool
}

func (n *frugalNode) Status(ctx context.Context) (client.Status, error) {
	status, err := n.limitedNode.Status(ctx)
	status.Schemes = n.schemes
	return status, err
}

func (n *frugalNode) Judge(_ context.Context, m client.Message) (client.Judgement, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	key := string(m.Keys[0].Fingerprint)
	if !n.seen[key] && !n.rate.AllowN(time.Now(), len(n.schemes)*len(m.Keys)) {
		return client.Judgement{Unreported: peer.ErrOverloaded.Error()}, nil
	}
	n.seen[key] = true
	return client.Judgement{}, nil
}

// Live mail comes at 160 letters a second, and leaves half of the node's rate or more.
func TestMailThatWaitedUsesWhatLiveMailReallyLeaves(t *testing.T) {
	const waiting, gap = 2800, time.Second / 160
	key := sig.FromSeed([32]byte{1})
	gateway, _ := NewGateway([32]byte{}, &genesis.Policy{Schemes: []string{"stamp"}, Sources: []sig.PublicKey{key.Public()}}, key, [32]byte{2})
	for _, oneCampaign := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			node := &frugalNode{schemes: []string{"stamp"}, seen: map[string]bool{}}
			if node.rate = rate.NewLimiter(params.MailPerSecond, params.MailBurst); oneCampaign {
				node.schemes = append(node.schemes, "claim")
			}
			node.wakesAt = time.Now().Add(waiting*gap + 2*time.Second)
			s := New(Config{Node: node, Timeout: time.Second, Gateway: gateway})
			for i := range waiting + int(30*time.Second/gap) {
				if i == waiting {
					time.Sleep(time.Until(node.wakesAt))
				} else if i > waiting && oneCampaign {
					i = waiting
				}
				letter := client.Key{Fingerprint: fmt.Append(nil, i)}
				go s.ask(slog.New(slog.DiscardHandler), client.Message{Keys: []client.Key{letter, letter, letter}}, time.Now())
				time.Sleep(gap)
			}
			if left := s.late.len(); left > 0 {
				t.Errorf("one campaign: %v. After 30 s, %d letters still wait", oneCampaign, left)
			}
			time.Sleep(latePatience + time.Minute)
		})
	}
}

func (*learner) ReportSpam(context.Context, client.SpamReport) (client.SpamReceipt, error) {
	return client.SpamReceipt{Status: client.Uncounted}, nil
}
