//go:build mail

package mail

import (
	"crypto/sha1"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/watch"
)

// In each round a relay takes 600 messages, whose keys are very unequally common. While it suffers a fault, the even keys are listed.
func TestWatchMissesNoCopyAndNamesNoOtherWhileItsNodeFails(t *testing.T) {
	withEitherWindow(t, 8, testWatchUnderFaults)
}

func testWatchUnderFaults(t *testing.T, h trace.Header) {
	t.Parallel()
	const own = peers - 1
	n, due := startWithPortsAnd(t, h), map[string]string{}
	watcher := startDaemon(t, "tallyfold", "watch", "--json", "--dir", n.nodeDir(own))
	nothing := func(int) error { return nil }
	for round, fault := range []struct{ begin, end func(int) error }{{nothing, nothing}, {n.Kill, n.Restart}, {n.Pause, n.Resume}, {n.Kill, n.Restart}} {
		var listed []string
		for i := range 600 {
			kind := 20_000 / (i + 1)
			key, id := sha1.Sum(fmt.Append(nil, round, kind)), fmt.Sprint(round, "-", i)
			eventually(t, func() error {
				_, err := n.client(own).Judge(t.Context(), client.Message{Delivery: client.Delivery{QueueID: id}, Keys: []client.Key{{Fingerprint: key[:]}}})
				return err
			})
			if kind%2 == 0 {
				due[id] = hex.EncodeToString(key[:])
				listed = append(listed, due[id])
			}
		}
		_, err := n.client(own).Copies(t.Context(), listed[0]) // A kill loses what is not written yet.
		must(t, err)
		must(t, fault.begin(own))
		n.list(listed...)
		must(t, fault.end(own))
	}
	eventually(t, func() error {
		told := map[string]bool{}
		for line := range strings.Lines(watcher.output()) {
			if e := (watch.Event{}); json.Unmarshal([]byte(line), &e) == nil {
				for _, c := range e.Copies {
					if told[c.QueueID] = true; due[c.QueueID] != e.Fingerprint {
						t.Fatalf("message %s is no copy of %s", c.QueueID, e.Fingerprint)
					}
				}
			}
		}
		if len(told) != len(due) {
			return fmt.Errorf("it has told of %d copies of %d", len(told), len(due))
		}
		return nil
	})
}
