package api

import (
	"encoding/json"
	"math"
	"net/http/httptest"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/node/answer"
)

func TestAListingIsTheJSONOfItsClientType(t *testing.T) {
	for _, size := range []int{0, 1, 2000} {
		entries := make([]list.Entry, size)
		for i := range entries {
			entries[i] = list.Entry{Item: stamped(byte(i)), Count: i, CountedIn: math.MaxUint64 >> (i % 65)}
		}
		got, want, page := httptest.NewRecorder(), httptest.NewRecorder(), client.Page{Next: "stamp:aa"}
		l := listing{rest: page, entries: entries}
		l.write(got)
		page.Items = answer.Entries(l.bars, entries)
		if err := json.NewEncoder(want).Encode(page); err != nil || got.Body.String() != want.Body.String() {
			t.Errorf("%d entries: got %.300s\nwant %.300s, %v", size, got.Body, want.Body, err)
		}
	}
}

func TestAnAnswerNamesTheEpochInWhichItsEntriesExpired(t *testing.T) {
	f := newFake()
	f.list.Expire(7) // The tick that begins epoch 10 has not yet published it.
	for _, path := range []string{"/v1/items/$A", "/v1/popular", "/v1/changes"} {
		w := httptest.NewRecorder()
		f.handler.ServeHTTP(w, httptest.NewRequest("GET", fingerprints.Replace(path), nil))
		var got client.Standing
		if err := json.Unmarshal(w.Body.Bytes(), &got); err != nil || got.Epoch != 10 {
			t.Errorf("%s lacks an entry of epoch 6, and answers %s", path, w.Body)
		}
	}
}
