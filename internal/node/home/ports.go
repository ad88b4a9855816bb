package home

import (
	"cmp"
	"errors"
	"regexp"
	"strings"

	"tallyfold.org/tallyfold/internal/mail/dnslist"
	"tallyfold.org/tallyfold/internal/node/access"
	"tallyfold.org/tallyfold/internal/node/settings"
)

// DefaultZone is under a domain that is reserved for private use.
const DefaultZone = "tallyfold.internal"

// MailPort is a UDP port for mail filters.
type MailPort struct {
	Listen string `toml:"listen" comment:"An address and port, or '' for none."`
	// AllowFrom lets filters on other machines use the port; that gain was not measured. It is off because whoever may ask
	// can add sightings, and a datagram's sender can be forged. Set it for your own filters, on a network that you trust.
	// No journal entry weighs it; journal/ports.md has the ports' design.
	AllowFrom []string `toml:"allow_from" comment:"Who may ask besides this machine, such as ['192.0.2.0/24']. Whoever may ask can add sightings."`
}

// DNS is the DNS list's port.
type DNS struct {
	MailPort
	Zone string `toml:"zone" comment:"The list's domain. '' means tallyfold.internal."`
	// Secret lets a filter count its mail by DNS queries; the gain was not measured. It is off because any sender can have
	// a resolver look up a name that it knows. Set it if Rspamd counts this way. See journal/bugs/sightings-through-a-resolver.md.
	Secret string `toml:"secret" comment:"A query for FINGERPRINT.seen-SECRET.ZONE adds a sighting. With '' none does. Make one with: openssl rand -hex 12"`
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

// SeenLabel returns the label that makes a query a sighting, or "" if there is none.
func (d DNS) SeenLabel() string {
	if d.Secret == "" {
		return ""
	}
	return "seen-" + strings.ToLower(d.Secret)
}

var secretForm = regexp.MustCompile(`^([A-Za-z0-9]{16,58})?$`)

func (d DNS) checkSecret() error {
	if !secretForm.MatchString(d.Secret) {
		return errors.New("it must be 16 to 58 letters and digits that nobody can guess; make one with `openssl rand -hex 12`")
	}
	return nil
}

func (d DNS) validate() error {
	return cmp.Or(d.MailPort.validate("dns"), settings.Blame("dns.zone", dnslist.CheckZone(d.Domain())), settings.Blame("dns.secret", d.checkSecret()))
}
