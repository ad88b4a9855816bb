package scan

import (
	"testing"

	"tallyfold.org/tallyfold/internal/mail/allow"
)

func TestThePostmasterIsAllowedWithoutADomainToo(t *testing.T) {
	for _, tc := range []struct {
		entry, recipient string
		allowed          bool
	}{
		{"postmaster@*", "<postmaster>", true}, {"postmaster@relay.example", "<PostMaster>", true},
		{"abuse@*", "<postmaster>", false}, {"abuse@*", "<abuse>", false},
	} {
		node := &fakeNode{}
		s := New(configFor(node))
		in := s.Receive()
		in.AddRecipient(tc.recipient)
		s.Scan(quiet, in)
		list, _ := allow.Parse([]byte("recipient " + tc.entry))
		if _, allowed := list.Match(node.told); allowed != tc.allowed {
			t.Errorf("%s allows %s: %v", tc.entry, tc.recipient, allowed)
		}
	}
}
