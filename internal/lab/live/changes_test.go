package live

import (
	"encoding/json"
	"reflect"
	"testing"

	"tallyfold.org/tallyfold/client"
)

func nodeAnswer(entries ...client.Entry) []byte {
	body, _ := json.Marshal(client.Changes{Standing: client.Standing{Epoch: 7}, Cursor: "c", Items: entries})
	return append(body, '\n')
}

func TestANodesAnswerIsCached(t *testing.T) {
	cache := new(entryCache)
	if _, err := cache.parseChanges(nodeAnswer(client.Entry{Count: 4}, client.Entry{Count: 5})); err != nil {
		t.Fatal(err)
	}
	if len(cache.known) != 2 {
		t.Errorf("%d of 2 entries are cached; has client.Changes changed its shape?", len(cache.known))
	}
}

func FuzzParseChanges(f *testing.F) {
	f.Add(nodeAnswer())
	f.Add(nodeAnswer(client.Entry{Fingerprint: "ab", Scheme: "stamp", Count: 4, CountedIn: 6}, client.Entry{Fingerprint: "c}d"}))
	f.Add([]byte(`{"epoch":1,"items":[]}`))
	f.Add([]byte(`{,"items":[]}`))
	f.Add([]byte(`{"epoch":1,"items":[{"count":1},]}`))
	f.Add([]byte(`{"epoch":1,"items":[{"count":1}],"other":[{}]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		var want client.Changes
		wantErr := json.Unmarshal(body, &want)
		cache := new(entryCache)
		for range 2 {
			got, err := cache.parseChanges(body)
			if (err == nil) != (wantErr == nil) || err == nil && !reflect.DeepEqual(got, want) {
				t.Fatalf("got %+v, %v; encoding/json gives %+v, %v", got, err, want, wantErr)
			}
		}
	})
}
