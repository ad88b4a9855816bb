package judge

// This file chooses which keys of a message's network and mailer are reported as spam, and looked up.

import (
	"bytes"
	"slices"
	"strings"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
	"tallyfold.org/tallyfold/internal/mail/stock"
)

// originKeys has none until the stock is seeded, or every forwarder that lets a spam through would be listed.
// Nor has a mailing list's post any, a bounce, or mail whose signature could not be checked.
func originKeys(m client.Message, common *stock.Stock) (keys [][]byte) {
	if !common.Origins.Seeded() || m.ByList || m.Spared && !m.Tailored {
		return nil
	}
	for _, member := range fingerprint.Origins(m) {
		// Those who sign use the programs that everybody uses.
		if signersMailer := m.Aligned && bytes.Equal(member, m.Mailer); !signersMailer && !common.Origins.Has(member) {
			keys = append(keys, fingerprint.OriginKey(member))
		}
	}
	return keys
}

// withoutSharedNetwork spares a provider at which anybody can have an address.
func (j *Judge) withoutSharedNetwork(m client.Message) client.Message {
	if m.Aligned && j.Senders.Shared(authorsDomain(m)) || slices.ContainsFunc(m.Signers, j.Senders.Shared) {
		m.Network = nil
	}
	return m
}

func authorsDomain(m client.Message) string { return m.From[strings.LastIndexByte(m.From, '@')+1:] }
