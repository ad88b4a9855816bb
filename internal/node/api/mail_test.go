package api

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/genesis"
)

func TestARememberedItemIsNotPopular(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake()
		f.local.Past.Note(stamped(0xaa), time.Now().Add(-time.Hour))
		f.local.Past.Note(stamped(0xcc), time.Now().Add(-time.Hour))
		for request, want := range map[string]string{
			"GET /v1/items/$A": `"status":"popular","count":9,"counted_in":6}`,
			"GET /v1/items/$C": `"status":"not_popular","remembered":{"age_s":3600}}`,
			`POST /v1/mail {"keys":[{"fingerprint":"$C"}]}`: `"status":"remembered","score":2,`,
		} {
			if got := f.call(request).Body.String(); !strings.Contains(got, want) {
				t.Errorf("%s: %s", request, got)
			}
		}
		stale(f)
		if got := f.call("GET /v1/items/$C").Body.String(); !strings.Contains(got, `"status":"stale"}`) {
			t.Errorf("a stale node says %s", got)
		}
	})
}

func TestTheRelaysOwnMail(t *testing.T) {
	const (
		here, elsewhere = "127.0.0.1:5", "192.0.2.7:5"
		spam            = `POST /v1/mail {"keys":[{"fingerprint":"$A"}],"from":"a@shop.example","subject":"Sale"}`
		signed          = `POST /v1/mail {"keys":[{"fingerprint":"$A"}],"from":"a@shop.example","aligned":true}`
		allowIt         = `POST /v1/mail/allow {"entry":"spoofable-sender a@shop.example"}`
	)
	f := newFakeIn(t.TempDir())
	for _, step := range []struct{ from, site, request, want string }{
		{elsewhere, "", spam, `"status":"popular","score":3`},
		{here, "", `POST /v1/mail {"keys":[{"fingerprint":"aa"}]}`, "16 to 64 bytes"},
		{here, "", `POST /v1/mail {"traits":[{"kind":"passage","members":["0011223344556677"]}]}`, "4 to 8 members"},
		{here, "", `POST /v1/mail {"traits":[{"kind":"link","members":["00"]}]}`, "each of 8 bytes"},
		{here, "", signed, `"status":"related","score":1`},
		{here, "", "GET /v1/mail/marks", `"subject":"Sale","entry":"spoofable-sender a@shop.example","allowed":false`},
		{elsewhere, "", "GET /v1/mail/marks", "only on the node's own machine"},
		{elsewhere, "", "GET /v1/mail/senders", "only on the node's own machine"},
		{elsewhere, "", allowIt, "only on the node's own machine"},
		{here, "cross-site", allowIt, "another origin"},
		{here, "same-site", allowIt, "another origin"},
		{here, "", `POST /v1/mail/allow {"entry":"signer a.example\nsigner b.example"}`, "not one entry"},
		{here, "", spam, `"status":"popular"`},
		{here, "same-origin", allowIt, `"allowed":true`},
		{here, "", spam, `"status":"allowed","reason":"spoofable-sender"`},
		{here, "", `POST /v1/mail/senders {"edits":[{"domain":"shop.example","rule":"known"}]}`, `"known":true`},
		{here, "", signed, `"status":"known"}`},
		{elsewhere, "", "GET /metrics", "tallyfold_mail_checked_total 5\n"},
	} {
		parts := append(strings.SplitN(fingerprints.Replace(step.request), " ", 3), "")
		r, w := httptest.NewRequest(parts[0], parts[1], strings.NewReader(parts[2])), httptest.NewRecorder()
		r.RemoteAddr, r.Header = step.from, http.Header{"Sec-Fetch-Site": {step.site}}
		if f.handler.ServeHTTP(w, r); !strings.Contains(w.Body.String(), step.want) {
			t.Errorf("%s from %s: got %d %s", step.request, step.from, w.Code, w.Body)
		}
		checkAnswer(t, w)
	}
}

func TestAClockThatJumpsAheadMakesNoKnownSenderAStranger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, g := newFakeIn(t.TempDir()), genesis.Defaults()
		g.Start = time.Now()
		f.handler = New(g, f, f.local)
		for _, daysAgo := range []int{40, 30, 20, 10, 1} {
			f.local.Mail.Senders.Learn("bank.example", g.Start.AddDate(0, 0, -daysAgo))
		}
		time.Sleep(2 * 365 * 24 * time.Hour) // The network's epoch is still the same.
		w := f.call(`POST /v1/mail {"keys":[{"fingerprint":"$C"}],"from":"news@bank.example","aligned":true}`)
		checkAnswer(t, f.call(`POST /v1/mail/accepted {"signer":"bank.example","status":"known"}`))
		if got := f.local.Mail.Senders.Describe("bank.example", g.Start); !got.Known || !strings.Contains(w.Body.String(), `"known"`) {
			t.Errorf("answered %s, and is left with %+v", w.Body, got)
		}
	})
}

func TestMailThatWaitedOutAPauseIsNotClaimed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for waited, claimed := range map[time.Duration]bool{time.Second: true, time.Hour: false} {
			f := newFake()
			f.observeErr = errors.New("the peer was asked")
			asked := strconv.FormatInt(time.Now().Add(-waited).UnixMilli(), 10)
			got := f.call(`POST /v1/mail {"keys":[{"fingerprint":"$A"}],"asked_ms":` + asked + `}`).Body.String()
			if strings.Contains(got, "the peer was asked") != claimed || !strings.Contains(got, `"status":"popular"`) {
				t.Errorf("after %v: %s", waited, got)
			}
		}
	})
}

func TestAClaimIsDatedByTheFiltersWaitAndNotByItsClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, slowClock := newFake(), strconv.FormatInt(time.Now().Add(-5*time.Second).UnixMilli(), 10)
		f.call(`POST /v1/mail {"keys":[{"fingerprint":"$A"}],"waited_ms":2000,"asked_ms":` + slowClock + `}`)
		if f.waited != 2*time.Second {
			t.Errorf("it waited for 2s, and the peer is told of %v", f.waited)
		}
	})
}

func TestAClientAtTheAPIsOwnAddressIsOnItsMachine(t *testing.T) {
	ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.ParseIP("10.0.0.1"), Port: 7401})
	for from, want := range map[string]bool{"10.0.0.1:5": true, "10.0.0.2:5": false} {
		if fromThisMachine((&http.Request{RemoteAddr: from}).WithContext(ctx)) != want {
			t.Errorf("%s: want %v", from, want)
		}
	}
}

func TestKeptMailIsAnsweredAndNotedOnlyOnceItIsOnDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, asked := newFake(), strconv.FormatInt(time.Now().Add(-time.Hour).UnixMilli(), 10)
		request := `POST /v1/mail {"keys":[{"fingerprint":"$A"}],"kept":true,"waited_ms":3600000,"asked_ms":` + asked + `}`
		f.diskErr = peer.ErrDisk
		if w := f.call(request); w.Code != http.StatusInsufficientStorage {
			t.Errorf("the sync failed: %d %s", w.Code, w.Body)
		}
		f.diskErr = nil
		w := f.call(request)
		if checked := f.local.Mail.Counters()["mail_checked"]; w.Code != http.StatusOK || f.waited != time.Hour || checked != 1 {
			t.Errorf("%d %s; it is dated %v ago, and was noted %d times", w.Code, w.Body, f.waited, checked)
		}
	})
}

func TestOnlyAFollowerDiscardsKeptMail(t *testing.T) {
	for follows, want := range map[bool]int{false: http.StatusServiceUnavailable, true: http.StatusOK} {
		f := newFake()
		f.discards, f.local.OnlyFollows = true, follows
		f.handler = New(genesis.Defaults(), f, f.local)
		if w := f.call(`POST /v1/mail {"keys":[{"fingerprint":"$A"}],"kept":true}`); w.Code != want {
			t.Errorf("it only follows: %v. Got %d %s", follows, w.Code, w.Body)
		}
	}
}
