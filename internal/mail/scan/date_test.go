package scan

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAMessageKeepsItsDateHoweverLongItsScanTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, came := &fakeNode{}, time.Now()
		s := New(configFor(node))
		for range maxParsers {
			s.parsers <- struct{}{}
		}
		time.AfterFunc(time.Hour, func() { <-s.parsers })
		in := s.Receive()
		in.Write([]byte(signedBy("watches.example", plain)))
		s.Scan(quiet, in)
		if time.Since(came) < time.Hour {
			t.Fatal("the test's setting failed: the scan was not held up")
		}
		if late := time.UnixMilli(node.told.AskedMS).Sub(came); late != 0 {
			t.Errorf("it is dated %v late", late)
		}
		if waited := time.Duration(node.told.WaitedMS) * time.Millisecond; waited != time.Since(came) {
			t.Errorf("it waited for %v, and the node is told of %v", time.Since(came), waited)
		}
	})
}
