package clustertest

import (
	"strings"
	"testing"
	"testing/fstest"
)

func TestALongLogKeepsItsWarningsAndItsEnd(t *testing.T) {
	long := "level=WARN msg=stale\n" + strings.Repeat("level=INFO msg=current\n", 2*shownLines) + "level=INFO msg=stopped\n"
	shown := excerpts(fstest.MapFS{
		"logs/node-0.log":      {Data: []byte(long)},
		"follower.log":         {Data: []byte("level=INFO msg=started\n")},
		"node-0/data/1.v3.log": {Data: []byte("records")},
	})
	for _, want := range []string{"logs/node-0.log:", "msg=stale", "msg=stopped", "follower.log:", "msg=started"} {
		if !strings.Contains(shown, want) {
			t.Errorf("%q is not shown", want)
		}
	}
	if strings.Count(shown, "\n") > shownLines || strings.Contains(shown, "records") {
		t.Errorf("too much is shown:\n%s", shown)
	}
}
