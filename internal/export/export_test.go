package export

import (
	"encoding/binary"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/rules"
)

func TestAFetchedListingThatIsPopularAgainHasOneEntry(t *testing.T) {
	item, key := parse("claim:" + strings.Repeat("ab", 20))
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		json.NewEncoder(w).Encode(map[string]any{
			"/v1/popular":    client.Page{Items: []client.Entry{{Fingerprint: key, Scheme: "claim"}}},
			"/v1/status":     client.Status{Schemes: []string{"claim"}},
			"/v1/lookups":    client.Results{Results: []client.Result{{Verdict: client.Verdict{Fingerprint: key, Status: client.Popular}}}},
			"/v1/remembered": map[string][]byte{"hashes": binary.BigEndian.AppendUint64(nil, rules.NoteHash(item))},
		}[r.URL.Path])
	}))
	defer node.Close()
	if l, err := Read(t.Context(), client.New(node.URL, nil)); err != nil || len(l.Popular) != 1 || len(l.Unnamed)+len(l.Remembered) > 0 {
		t.Errorf("got %+v, %v", l, err)
	}
}

var pastClaim = "claim:" + strings.Repeat("ab", 20)

// readUnder reads a node with one scheme, which remembers pastClaim, and knows those names.
func readUnder(t *testing.T, scheme string, names ...string) (List, error) {
	item, _ := parse(pastClaim)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		json.NewEncoder(w).Encode(map[string]any{
			"/v1/status":           client.Status{Schemes: []string{scheme}},
			"/v1/remembered":       client.Hashes{Hashes: binary.BigEndian.AppendUint64(nil, rules.NoteHash(item))},
			"/v1/remembered/names": client.Names{Popular: names},
		}[r.URL.Path])
	}))
	defer node.Close()
	return Read(t.Context(), client.New(node.URL, nil))
}

func TestASchemeThatWasVotedOutIsLeftOut(t *testing.T) {
	for scheme, want := range map[string]int{"claim": 1, "stamp": 0} {
		if l, err := readUnder(t, scheme, pastClaim); err != nil || len(l.Remembered) != want || len(l.Unnamed) > 0 {
			t.Errorf("under %s: got %+v, %v", scheme, l, err)
		}
	}
}
