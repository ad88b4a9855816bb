package milter

// This file names a message under each scheme.

import (
	"context"
	"errors"
	"net"
	"slices"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/mail/dkim"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
)

const (
	schemeStamp = "stamp"
	schemeDKIM  = "dkim"
	schemeClaim = "claim"
)

type message struct {
	raw        []byte
	recipients []string
	from       string
}

// item is one name of a message. It is looked up whether or not this copy counts.
type item struct {
	scheme      string
	fingerprint []byte
	signer      string
	counts      bool
	evidence    []byte
}

// signatures returns those that hold. It is unsure if the DNS kept one from being checked.
func (j *judge) signatures(m message) (held []dkim.Verified, unsure bool) {
	held = dkim.Verify(context.Background(), m.raw, m.recipients, func(ctx context.Context, name string) ([]string, error) {
		// Without the last dot, the resolver would try the name under our own domain too.
		records, err := j.LookupTXT(ctx, name+".")
		dnsErr, ok := errors.AsType[*net.DNSError](err)
		unsure = unsure || err != nil && !(ok && dnsErr.IsNotFound)
		return records, err
	})
	return held, unsure
}

// senders prefers the author's own signatures. A mailing service adds one as well,
// but does so for any customer, who could get another's text listed under it.
func senders(signatures []dkim.Verified, from string) []dkim.Verified {
	own := slices.DeleteFunc(slices.Clone(signatures), func(s dkim.Verified) bool { return !allow.SpeaksFor(s.Domain, from) })
	if len(own) > 0 {
		return own
	}
	return signatures
}

// evidenced returns a message's items under the schemes that take evidence.
func (j *judge) evidenced(node *client.Status, text fingerprint.Sketch, senders []dkim.Verified) (items []item) {
	if slices.Contains(node.Schemes, schemeDKIM) {
		for _, s := range senders {
			items = append(items, item{schemeDKIM, s.Fingerprint, s.Domain, s.Evidence != nil, s.Evidence})
		}
	}
	if !slices.Contains(node.Schemes, schemeStamp) {
		return items
	}
	if len(senders) == 0 {
		return append(items, j.stamped(node, text.Keys(fingerprint.Sender{}).Report[0], "", true))
	}
	for _, s := range senders {
		// Anyone with one signed copy can send it on to every gateway, but not change whom it is to.
		items = append(items, j.stamped(node, text.Keys(fingerprint.Sender{Domain: s.Domain}).Report[0], s.Domain, s.Addressed))
	}
	return items
}

func (j *judge) stamped(node *client.Status, name []byte, signer string, delivered bool) item {
	it := item{scheme: schemeStamp, fingerprint: name, signer: signer}
	if delivered && j.Gateway != nil {
		it.counts, it.evidence = true, j.Gateway.stamp(name, node.Peer)
	}
	return it
}
