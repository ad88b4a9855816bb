package home

import (
	"cmp"

	"tallyfold.org/tallyfold/internal/mail/dnslist"
	"tallyfold.org/tallyfold/internal/node/access"
	"tallyfold.org/tallyfold/internal/node/settings"
)

// DefaultZone is under a domain that is reserved for private use.
const DefaultZone = "tallyfold.internal"

// MailPort is a UDP port for mail filters.
type MailPort struct {
	Listen    string   `toml:"listen" comment:"An address and port, or '' for none."`
	AllowFrom []string `toml:"allow_from" comment:"Who may ask besides this machine, such as ['192.0.2.0/24']. Whoever may ask can add sightings."`
}

// DNS is the DNS list's port.
type DNS struct {
	MailPort
	Zone string `toml:"zone" comment:"The list's domain. '' means tallyfold.internal."`
}

// Clients returns who may use the port.
func (p MailPort) Clients() (access.Networks, error) { return access.Guard(p.Listen, p.AllowFrom) }

func (p MailPort) validate(table string) error {
	if _, err := access.ParseNetworks(p.AllowFrom); err != nil || p.Listen == "" {
		return settings.Blame(table+".allow_from", err)
	}
	_, err := p.Clients()
	return settings.Blame(table+".listen", err)
}

// Domain returns the zone, or its default.
func (d DNS) Domain() string { return cmp.Or(d.Zone, DefaultZone) }

func (d DNS) validate() error {
	return cmp.Or(d.MailPort.validate("dns"), settings.Blame("dns.zone", dnslist.CheckZone(d.Domain())))
}
