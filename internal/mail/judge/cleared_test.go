package judge

import (
	"encoding/hex"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/copies"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
)

// clearingNetwork lists every trait, and has cleared some one-letter keys.
type clearingNetwork struct {
	fakeNetwork
	cleared string
}

func (n *clearingNetwork) LookUp(scheme string, key []byte) client.Verdict {
	v := n.fakeNetwork.LookUp(scheme, key)
	if len(key) > 1 {
		v.Status = client.Popular
	}
	v.Cleared = strings.Contains(n.cleared, string(key))
	return v
}

func TestAClearedMessageScoresByNoKeyAndIsStillReported(t *testing.T) {
	m := from("x@y.example", false, nil)
	m.Traits = []client.Trait{{Kind: client.Layout, Members: []client.Hex{make([]byte, 8)}}}
	for name, tc := range map[string]struct{ listed, cleared, want string }{
		"its key is cleared":                    {"claim:a claim:b", "a", client.Cleared},
		"that also silences its traits":         {"", "a", client.Cleared},
		"it encloses a cleared message":         {"claim:a claim:b", "b", client.Popular},
		"only the cleared one inside is listed": {"claim:b", "b", client.Suspect},
	} {
		n := &clearingNetwork{fakeNetwork{schemes: "claim", listed: tc.listed}, tc.cleared}
		f, err := newJudge(t).Judge(n, m, time.Now())
		if err != nil || f.Status != tc.want || (f.Score == 0) != (tc.want == client.Cleared) || len(n.reported) != 2 {
			t.Errorf("%s: got %+v, having reported %v (%v)", name, f, n.reported, err)
		}
	}
}

func TestACopyIsExemptOnceItsMessageIsClearedOrAllowed(t *testing.T) {
	words, whole := strings.Repeat("a", 40), strings.Repeat("b", 40)
	raw, _ := hex.DecodeString(words)
	j, c := newJudge(t), client.Copy{Keys: []string{words, whole}}
	exempt := func(cleared string) bool {
		all, _ := hex.DecodeString(cleared)
		spam := &eagerNetwork{status: client.Popular, listed: map[string]bool{whole: true}}
		return j.Review(clearedKeys{spam, slices.Collect(slices.Chunk(all, fingerprint.Size))}, copies.Record{Copy: c}, time.Now()).Exempt
	}
	for cleared, want := range map[string]bool{"": false, words: true, whole: true, words + hex.EncodeToString(fingerprint.NarrowKey(raw)): false} {
		if exempt(cleared) != want {
			t.Errorf("with %q cleared, want %v", cleared, want)
		}
	}
	if err := j.Allowed.Add("fingerprint " + words); err != nil || !exempt("") {
		t.Errorf("it is allowed, and not exempt (%v)", err)
	}
	if c = (client.Copy{Keys: []string{whole}, ScoredBy: words}); !exempt("") {
		t.Error("the key of its hint is allowed, and it is not exempt")
	}
}
