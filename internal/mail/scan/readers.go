package scan

// This file says which of a message's recipients count as the site's own readers of mail from outside.

import (
	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
)

// elsewhere is the transport by which Postfix sends mail for the domains that are not its own.
const elsewhere = "smtp"

// SetSenderTransport notes how the mail server would deliver to the envelope's sender. It is empty if the server does not say.
func (in *Incoming) SetSenderTransport(name string) { in.ownSender = name != "" && name != elsewhere }

// AddRecipientBy is AddRecipient, with the transport that the mail server has chosen for the address.
func (in *Incoming) AddRecipientBy(address, transport string) {
	before := len(in.recipients)
	if in.AddRecipient(address); len(in.recipients) > before && transport == elsewhere {
		in.outward = append(in.outward, in.recipients[before])
	}
}

// describeReaders leaves out a delivery that has two of these signs of being the site's own mail: a client within the site,
// a sender in its domains, and a recipient elsewhere. One is too few: a proxy brings strangers' mail, a sender can be
// forged, and a gateway may pass its own domains' mail on by that transport. The message must have its Network.
func (in *Incoming) describeReaders(m *client.Message) {
	readers := in.recipients
	switch within := m.Network == nil; {
	case within && in.ownSender:
		readers = nil
	case within || in.ownSender:
		readers = lo.Without(readers, in.outward...)
	}
	m.Outgoing = len(readers) == 0 && len(in.recipients) > 0
	if len(readers) != len(m.Recipients) {
		m.Readers = readers
	}
}
