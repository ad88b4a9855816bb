package dnslist

import (
	"errors"

	dns "golang.org/x/net/dns/dnsmessage"
)

// maxResponseBytes is what any client takes.
const maxResponseBytes = 512

// A response has one answer at most. If it is authoritative and has none, it has the zone's SOA record instead.
type response struct {
	dns.Header
	question dns.Question
	// offer is the query's OPT record, or nil.
	offer *dns.ResourceHeader
	apex  *dns.Name

	// answer is its type, or 0.
	answer  dns.Type
	address [4]byte
	text    string
	// epoch is the SOA record's serial number.
	epoch uint64
}

// appendTo compresses names only if it must, since that costs as much as a lookup.
func (r *response) appendTo(reply []byte) []byte {
	packed, err := r.build(reply, false)
	if len(packed)-len(reply) > maxResponseBytes {
		packed, err = r.build(reply, true)
	}
	if err != nil {
		return reply
	}
	return packed
}

func (r *response) build(reply []byte, compress bool) (packed []byte, err error) {
	header := r.Header
	header.RCode %= badVersion
	b := dns.NewBuilder(reply, header)
	if compress {
		b.EnableCompression()
	}
	if r.RCode != dns.RCodeNotImplemented && r.RCode != dns.RCodeFormatError {
		err = errors.Join(b.StartQuestions(), b.Question(r.question))
	}
	err = errors.Join(err, r.addRecord(&b))
	if r.offer != nil {
		err = errors.Join(err, addOPT(&b, r.RCode, r.offer))
	}
	if err != nil {
		return nil, err
	}
	return b.Finish()
}

func (r *response) addRecord(b *dns.Builder) error {
	h := dns.ResourceHeader{Name: r.question.Name, Class: dns.ClassINET}
	switch {
	case r.answer == dns.TypeA:
		return errors.Join(b.StartAnswers(), b.AResource(h, dns.AResource{A: r.address}))
	case r.answer == dns.TypeTXT:
		return errors.Join(b.StartAnswers(), b.TXTResource(h, dns.TXTResource{TXT: []string{r.text}}))
	case r.answer == dns.TypeSOA:
		return errors.Join(b.StartAnswers(), r.addSOA(b))
	case r.Authoritative:
		return errors.Join(b.StartAuthorities(), r.addSOA(b))
	}
	return nil
}

func (r *response) addSOA(b *dns.Builder) error {
	return b.SOAResource(dns.ResourceHeader{Name: *r.apex, Class: dns.ClassINET}, dns.SOAResource{NS: *r.apex, MBox: *r.apex, Serial: uint32(r.epoch)})
}
