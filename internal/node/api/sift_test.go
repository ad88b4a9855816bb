package api

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
	"tallyfold.org/tallyfold/internal/mail/judge"
	"tallyfold.org/tallyfold/internal/node/remember"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

func TestAKeyInAnyPlaceCanGiveAMessageAHint(t *testing.T) {
	var m client.Message
	fingerprint.Read([]byte("\nevery watch in our warehouse is yours for a tenth of its price")).Describe(&m)
	body, _ := json.Marshal(m)
	keys := judge.PlanFor(m, false, &newFake().local.Mail.Stock).Body
	for name, know := range map[string]func(*fake, evidence.Item){
		"listed":     func(f *fake, item evidence.Item) { f.List().Add(list.Entry{Item: item, Count: 9, CountedIn: 6}) },
		"certified":  func(f *fake, item evidence.Item) { f.List().Hold(list.Entry{Item: item, Count: 9, CountedIn: 6}) },
		"remembered": func(f *fake, item evidence.Item) { f.local.Past.Note(item, time.Now()) },
		"reported":   func(f *fake, item evidence.Item) { f.local.Past.Note(remember.AsReported(item), time.Now()) },
	} {
		for _, key := range slices.Concat(keys[:4], keys[100:102], keys[len(keys)-2:]) {
			f := newFake()
			know(f, checkedItem("claim", key))
			if got := f.call("POST /v1/mail " + string(body)).Body.String(); !strings.Contains(got, `"status":"related"`) {
				t.Fatalf("with %x, one of %d keys, %s: %s", key, len(keys), name, got)
			}
		}
	}
}
