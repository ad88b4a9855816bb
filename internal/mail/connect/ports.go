package connect

// This file finds where a Postfix takes strangers' mail, and what it shows that to.

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/samber/lo"
)

// Mentions says whether any setting is one of ours.
func (p *Postfix) Mentions() bool {
	return slices.ContainsFunc(lo.Values(p.expanded), func(value string) bool {
		return strings.Contains(value, "X-Tallyfold") || strings.Contains(value, DefaultMilter)
	}) || p.written["tallyfold"] != "" || p.hasRecord()
}

// UsesRspamd says whether it has that as a milter, at its usual port or by name.
func (p *Postfix) UsesRspamd() bool {
	return slices.ContainsFunc(p.services("smtpd"), func(smtpd Setting) bool {
		milters := p.valueFor(smtpd, "smtpd_milters")
		return strings.Contains(milters, ":11332") || strings.Contains(milters, "rspamd")
	})
}

// Ports returns the services at which strangers' mail comes in: that which is named, or else all on port 25.
func (p *Postfix) Ports(named string) ([]Setting, error) {
	var found []Setting
	named = cmp.Or(named, p.readRecordedPort())
	for _, s := range p.services("smtpd", "postscreen") {
		address, isPort := strings.CutSuffix(string(s), "/inet")
		usual := slices.Contains([]string{"smtp", "25"}, address[strings.LastIndexByte(address, ':')+1:])
		if isPort && (address == named || named == "" && usual) {
			found = append(found, s)
		}
	}
	if len(found) == 0 {
		return nil, fmt.Errorf("%s/master.cf has no smtpd on port %s; name the service that takes strangers' mail with --service", p.Dir, cmp.Or(named, "25"))
	}
	return found, nil
}

// Address returns where this machine reaches a port.
func (p *Postfix) Address(port Setting) string {
	address := strings.TrimSuffix(string(port), "/inet")
	host, number, err := net.SplitHostPort(address)
	if err != nil {
		host, number = strings.Trim(lo.FirstOrEmpty(items(p.expanded["inet_interfaces"])), "[]"), address
	}
	if slices.Contains([]string{"", "all", "loopback-only", "0.0.0.0", "::"}, host) {
		host = lo.Ternary(host == "::" || p.expanded["inet_protocols"] == "ipv6", "::1", "127.0.0.1")
	}
	return net.JoinHostPort(host, strings.Replace(number, "smtp", "25", 1))
}

// smtpdOf returns the service behind postscreen, if a port has that.
func (p *Postfix) smtpdOf(port Setting) Setting {
	if p.command(port) != "postscreen" {
		return port
	}
	return Setting(p.valueFor(port, "smtpd_service_name") + "/pass")
}

func (p *Postfix) cleanupOf(service Setting) Setting {
	return Setting(p.valueFor(service, "cleanup_service_name") + "/unix")
}
