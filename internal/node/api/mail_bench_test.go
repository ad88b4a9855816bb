package api

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
)

// BenchmarkJudge has each key of a stranger's letter sought among 100,000 past listings on disk.
func BenchmarkJudge(b *testing.B) {
	f := newFakeIn(b.TempDir())
	for i := range 100_000 {
		f.local.Past.Note(checkedItem("stamp", fmt.Appendf(nil, "%020d", i)), time.Now())
		if i%10_000 == 9999 {
			if err := f.local.Past.Flush(); err != nil {
				b.Fatal(err)
			}
		}
	}
	var whole client.Message
	fingerprint.Read([]byte("Subject: For you\n\nevery watch in our warehouse is yours for a tenth of its price")).Describe(&whole)
	for name, m := range map[string]client.Message{"one key": {Keys: whole.Keys}, "with traits": whole} {
		body, _ := json.Marshal(m)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if got := f.call("POST /v1/mail " + string(body)).Body.String(); !strings.Contains(got, client.NotPopular) {
					b.Fatal(got)
				}
			}
		})
	}
}
