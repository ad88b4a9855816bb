package live

import (
	"encoding/json"
	"reflect"
	"testing"

	"tallyfold.org/tallyfold/client"
)

func TestPeersShareTheirCertifiedItemsAndNothingElse(t *testing.T) {
	one := []client.Verdict{{Fingerprint: "ab", Remembered: &client.Memory{Certified: true}}}
	var cache verdictCache
	for i, items := range [][]client.Verdict{one, one, {{Fingerprint: "cd"}}, nil, one} {
		want := client.Certified{Standing: client.Standing{Epoch: uint64(i + 1), Stale: i%2 == 0}, Cursor: string(rune('a' + i)), Items: items}
		body, _ := json.Marshal(want)
		if got, err := cache.parseCertified(body); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("answer %d: got %+v, %v; want %+v", i, got, err, want)
		}
	}
	if len(cache.known) != 2 {
		t.Errorf("%d lists are cached, want 2; has client.Certified changed its shape?", len(cache.known))
	}
}
