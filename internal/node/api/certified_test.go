package api

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/list"
)

const mailC = `POST /v1/mail {"keys":[{"fingerprint":"$C"}]}`

func TestAHeldListingScoresAsItWillAndGivesNoCount(t *testing.T) {
	p := newPleader(t)
	p.list.Hold(list.Entry{Item: stamped(0xcc), Count: 9, CountedIn: 7})
	for request, want := range map[string]string{
		"GET /v1/items/$C":  `"status":"stale","remembered":{"age_s":0,"certified":true}}`,
		"GET /v1/certified": `"status":"stale","remembered":{"age_s":0,"certified":true}}]`,
		mailC:               `"status":"popular","score":3,`,
	} {
		if got := p.call(request).Body.String(); !strings.Contains(got, want) || strings.Contains(got, `"count"`) {
			t.Errorf("%s: %s", request, got)
		}
	}
	p.local.Past.Note(stamped(0xcc), time.Now().Add(-time.Hour))
	p.expect(t, mailC, 200, `"status":"popular","score":3,`)
	p.standing.Behind = true
	p.expect(t, mailC, 200, `"status":"popular","score":3,`)
	p.standing.HeardUntil = -1
	p.expect(t, "GET /v1/items/$C", 200, `"status":"stale"}`)
	p.expect(t, "GET /v1/certified", 200, `"items":[]`)
}

func TestAClearedItemScoresNothingByItsCertificate(t *testing.T) {
	p := newPleader(t)
	p.list.Expire(7)
	p.list.Hold(list.Entry{Item: stamped(0xaa), Count: 9, CountedIn: 7})
	p.expect(t, clearA, 200, `"cleared":true`)
	p.expect(t, `POST /v1/mail {"keys":[{"fingerprint":"$A"}]}`, 200, `"status":"cleared"`)
	p.expect(t, "GET /v1/certified", 200, `"items":[]`)
}

func TestEachCertifiedItemIsGivenOnce(t *testing.T) {
	f, cursor := newFake(), ""
	next := func() (fingerprints string) {
		var got client.Certified
		if err := json.Unmarshal(f.call("GET /v1/certified?cursor="+cursor).Body.Bytes(), &got); err != nil {
			t.Fatal(err)
		}
		cursor = got.Cursor
		for _, v := range got.Items {
			fingerprints += v.Fingerprint[:2]
		}
		return fingerprints
	}
	hold := func(b byte, count int) { f.list.Hold(list.Entry{Item: stamped(b), Count: count, CountedIn: 7}) }
	hold(0xcc, 4)
	first := next()
	hold(0xcc, 5)
	hold(0xbb, 5)
	hold(0xdd, 4)
	f.standing.HeardUntil = -1
	cutOff := next()
	f.standing.HeardUntil = time.Hour
	if got := strings.Join([]string{first, cutOff, next(), next()}, ","); got != "cc,,dd," {
		t.Errorf("it gave %q", got)
	}
}
