package dnslist

import (
	"testing"

	dns "golang.org/x/net/dns/dnsmessage"
)

// queryWith has an OPT record of each of these versions.
func queryWith(t testing.TB, versions ...byte) []byte {
	packed := query(t, stamped+".bulk.example.", dns.TypeA)
	for _, version := range versions {
		packed[11]++
		packed = append(packed, 0, 0, byte(dns.TypeOPT), 16, 0, 0, version, 0x80, 0, 0, 0)
	}
	return packed
}

func TestEDNS(t *testing.T) {
	for name, tc := range map[string]struct {
		versions      []byte
		code          dns.RCode
		answers, opts int
	}{
		"none":        {nil, dns.RCodeSuccess, 1, 0},
		"version 0":   {[]byte{0}, dns.RCodeSuccess, 1, 1},
		"version 1":   {[]byte{1}, 16, 0, 1},
		"two records": {[]byte{0, 0}, dns.RCodeFormatError, 0, 1},
	} {
		s, _ := newServer(t, "stamp")
		var m dns.Message
		err := m.Unpack(s.Answer(nil, queryWith(t, tc.versions...)))
		for _, opt := range m.Additionals {
			m.RCode = opt.Header.ExtendedRCode(m.RCode)
			if opt.Header.Type != dns.TypeOPT || tc.answers > 0 && !opt.Header.DNSSECAllowed() {
				t.Errorf("%s: the record is %v", name, opt)
			}
		}
		if err != nil || m.RCode != tc.code || len(m.Answers) != tc.answers || len(m.Additionals) != tc.opts {
			t.Errorf("%s: got %v, %v", name, m, err)
		}
	}
}
