package dnslist

// This file has version 0 of the DNS's extensions (RFC 6891). No option is supported, and every answer fits in 512 bytes.

import (
	"errors"

	dns "golang.org/x/net/dns/dnsmessage"
)

// badVersion has more bits than a header has room for. The rest go in the OPT record.
const badVersion dns.RCode = 16

// readOPT takes a query whose questions have been read, and returns its OPT record, if it has one.
func readOPT(query *dns.Parser) (offer *dns.ResourceHeader, wellFormed bool) {
	if query.SkipAllAnswers() != nil || query.SkipAllAuthorities() != nil {
		return nil, false
	}
	for {
		h, err := query.AdditionalHeader()
		if err != nil {
			return offer, err == dns.ErrSectionDone
		}
		if h.Type == dns.TypeOPT {
			second, found := offer != nil, h
			if offer = &found; second || h.Name.String() != "." {
				return offer, false
			}
		}
		if query.SkipAdditional() != nil {
			return offer, false
		}
	}
}

func ednsVersion(offer *dns.ResourceHeader) uint8 { return uint8(offer.TTL >> 16) }

func addOPT(b *dns.Builder, code dns.RCode, offer *dns.ResourceHeader) error {
	var h dns.ResourceHeader
	_ = h.SetEDNS0(maxQueryBytes, code, offer.DNSSECAllowed()) // It cannot fail.
	return errors.Join(b.StartAdditionals(), b.OPTResource(h, dns.OPTResource{}))
}
