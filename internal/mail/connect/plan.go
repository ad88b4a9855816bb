package connect

// This file merges the settings of docs/postfix.md, which gives the reason for each, with a site's own.

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/samber/lo"
)

// DefaultMilter is where the milter listens unless told otherwise, as Postfix names that.
const DefaultMilter = "inet:127.0.0.1:7402"

const (
	milterLimits = "protocol=6, default_action=accept, connect_timeout=5s, command_timeout=10s, content_timeout=30s"
	dropForged   = "regexp:{ { /^X-Tallyfold:/ IGNORE } }"
	keepScored   = "regexp:{ { /^X-Tallyfold: (spam|suspect|popular|remembered|reported|similar|related); score=[1-4];/ DUNNO } }"
	dropBcc      = "regexp:{ { /^(Resent-)?Bcc:/ IGNORE } }"
)

// Change is to one setting. A nil value is that of one which is not written.
type Change struct {
	Setting Setting `json:"setting"`
	Was     *string `json:"was"`
	Now     *string `json:"now"`
}

// Plan has changes in an order in which Postfix works after each.
type Plan struct {
	Changes []Change
	// Notes say what is left to the operator.
	Notes []string
	// Milter is its address, as Postfix names it.
	Milter string

	*Postfix
}

var milterAddress = regexp.MustCompile(`\b(inet|unix):[^\s,}]+`)

// Mentions says whether any setting is one of ours.
func (p *Postfix) Mentions() bool {
	return slices.ContainsFunc(lo.Values(p.expanded), func(value string) bool {
		return strings.Contains(value, "X-Tallyfold") || strings.Contains(value, DefaultMilter)
	}) || p.written["tallyfold"] != "" || p.hasRecord()
}

// UsesRspamd says whether it has that as a milter, at its usual port or by name.
func (p *Postfix) UsesRspamd() bool {
	return strings.Contains(p.expanded["smtpd_milters"], ":11332") || strings.Contains(p.expanded["smtpd_milters"], "rspamd")
}

// Ports returns the services at which strangers' mail comes in: that which is named, or else all on port 25.
func (p *Postfix) Ports(named string) ([]Setting, error) {
	var found []Setting
	named = cmp.Or(named, p.readRecordedPort())
	for _, s := range slices.Sorted(maps.Keys(p.written)) {
		address, isPort := strings.CutSuffix(string(s), "/inet")
		usual := slices.Contains([]string{"smtp", "25"}, address[strings.LastIndexByte(address, ':')+1:])
		if isPort && (address == named || named == "" && usual) && slices.Contains([]string{"smtpd", "postscreen"}, p.command(s)) {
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

// Plan returns what is missing for these ports. With no milter, it keeps the one that is set, or else takes the default.
func (p *Postfix) Plan(ports []Setting, milter string) (*Plan, error) {
	var major, minor int
	if _, err := fmt.Sscanf(p.expanded["mail_version"], "%d.%d", &major, &minor); err != nil || major*100+minor < 307 {
		return nil, fmt.Errorf("this is Postfix %s, and these settings take 3.7; make them by hand, as the manual's page on Postfix says", p.expanded["mail_version"])
	}
	plan := &Plan{Postfix: p}
	plan.nameMilter(milter)
	if err := plan.checkForForgeries(); err != nil {
		return nil, err
	}
	plan.hideBlindCopies()
	for _, port := range ports {
		if err := plan.connectPort(p.smtpdOf(port)); err != nil {
			return nil, err
		}
	}
	if !plan.hasMilter("non_smtpd_milters") && !refersTo(p.written["non_smtpd_milters"], "smtpd_milters") {
		plan.set("non_smtpd_milters", listOf("$tallyfold", p.written["non_smtpd_milters"]))
	}
	plan.keepRequeued()
	for _, file := range lo.Uniq(lo.Map(plan.Changes, func(c Change, _ int) string { return c.Setting.File() })) {
		if target, err := os.Readlink(filepath.Join(p.Dir, file)); err == nil {
			plan.Notes = append(plan.Notes, fmt.Sprintf("%s is a link, which postconf replaces with a file. So %s does not get these changes.", file, target))
		}
	}
	return plan, nil
}

// smtpdOf returns the service behind postscreen, if a port has that.
func (p *Postfix) smtpdOf(port Setting) Setting {
	if p.command(port) != "postscreen" {
		return port
	}
	return Setting(p.expanded[p.inForce(port, "smtpd_service_name")] + "/pass")
}

func (p *Plan) set(s Setting, value string) {
	was, written := p.written[s]
	planned := slices.ContainsFunc(p.Changes, func(c Change) bool { return c.Setting == s }) // Ports share most settings.
	if !planned && (!written || was != value) {
		p.Changes = append(p.Changes, Change{s, lo.Ternary(written, &was, nil), &value})
	}
}

func (p *Plan) nameMilter(address string) {
	definition := p.written["tallyfold"]
	earlier := milterAddress.FindString(definition)
	if p.Milter = cmp.Or(address, earlier, DefaultMilter); earlier == "" {
		definition = "{ " + p.Milter + ", " + milterLimits + " }"
	} else {
		definition = strings.Replace(definition, earlier, p.Milter, 1)
	}
	p.set("tallyfold", definition)
}

func (p *Plan) hasMilter(list Setting) bool {
	return refersTo(p.written[list], "tallyfold") || slices.Contains(milterAddress.FindAllString(p.expanded[list], -1), p.Milter)
}

// checkForForgeries moves the site's own header checks to common_header_checks, so that requeued mail can have them too.
func (p *Plan) checkForForgeries() error {
	own, common := p.written["header_checks"], p.written["common_header_checks"]
	switch {
	case strings.Contains(p.expanded["header_checks"], "X-Tallyfold"):
		return nil
	case strings.Contains(common, "X-Tallyfold"):
		p.set("header_checks", listOf("$common_header_checks", own))
		return nil
	case common != "" && own != "$common_header_checks":
		return errors.New("main.cf has a common_header_checks of its own; give that another name")
	}
	for _, name := range []Setting{"mime_header_checks", "nested_header_checks"} { // They are to have only the site's own.
		if list, written := p.written[name]; !written || refersTo(list, "header_checks") {
			p.set(name, listOf(lo.Map(items(cmp.Or(list, "$header_checks")), func(item string, _ int) string {
				return lo.Ternary(isReference(item, "header_checks"), cmp.Or(common, own), item)
			})...))
		}
	}
	p.set("common_header_checks", listOf(dropForged, cmp.Or(common, own)))
	p.set("header_checks", "$common_header_checks")
	return nil
}

func (p *Plan) hideBlindCopies() {
	for _, name := range []Setting{"smtp_header_checks", "lmtp_header_checks"} {
		if !strings.Contains(p.expanded[name], "Bcc:") && !refersTo(p.written[name], "smtp_header_checks") {
			p.set(name, listOf(dropBcc, p.written[name]))
		}
	}
}

func (p *Plan) connectPort(smtpd Setting) error {
	if p.expanded[p.inForce(smtpd, "smtpd_proxy_filter")] != "" {
		return errors.New("with smtpd_proxy_filter the milters of port 25 see no text; make the settings by hand, as the manual's page on Postfix says")
	}
	if overrides := p.expanded[p.inForce(smtpd, "receive_override_options")]; strings.Contains(overrides, "no_milters") || strings.Contains(overrides, "no_header_body_checks") {
		return fmt.Errorf("%s has receive_override_options = %s, which turns off the milter, or the check for a forged header; take that out", smtpd, overrides)
	}
	cleanup := p.cleanupOf(smtpd)
	if dropped, set := p.written[cleanup.option("message_drop_headers")]; !set || dropped != "" {
		options := map[Setting]string{"message_drop_headers": ""}
		if own, set := p.written[cleanup.option("header_checks")]; set {
			options["header_checks"] = listOf(dropForged, own)
		}
		p.giveCleanup(smtpd, "inbound", options)
	}
	if name, set := p.written[smtpd.option("milter_macro_daemon_name")]; set && name != "INBOUND" {
		p.Notes = append(p.Notes, fmt.Sprintf("%s keeps its milter_macro_daemon_name, %s. So mail from loopback that has passed this server before is not judged again.", smtpd, name))
	} else {
		p.set(smtpd.option("milter_macro_daemon_name"), "INBOUND")
	}
	if _, set := p.written[smtpd.option("local_header_rewrite_clients")]; !set {
		p.set(smtpd.option("local_header_rewrite_clients"), "")
	}
	if milters := p.inForce(smtpd, "smtpd_milters"); !p.hasMilter(milters) {
		filtered := p.expanded[p.inForce(smtpd, "content_filter")] != ""
		p.set(milters, listOf("$tallyfold", p.written[milters], lo.Ternary(filtered, "", "$tallyfold")))
		if filtered {
			p.Notes = append(p.Notes, "There is a content filter. For senders to be learnt, give the smtpd that takes mail back from it the options in the manual's page on Postfix.")
		}
	}
	return nil
}

func (p *Plan) keepRequeued() {
	pickup, _ := lo.FindKeyBy(p.written, func(s Setting, _ string) bool { return s.flag() == "-M" && p.command(s) == "pickup" })
	checks := p.inForce(p.cleanupOf(pickup), "header_checks")
	if pickup == "" || strings.Contains(p.expanded[checks], "score=") {
		return
	}
	rest := listOf(dropForged, p.written[checks])
	if checks == "header_checks" { // An option of that name cannot refer to it.
		own := p.written[checks]
		rest = lo.Ternary(strings.Contains(p.expanded[checks], "X-Tallyfold"), own, "$common_header_checks")
	}
	p.set("requeued_header_checks", listOf(keepScored, rest))
	p.giveCleanup(pickup, "requeued", map[Setting]string{"header_checks": "$requeued_header_checks"})
}

func (p *Postfix) cleanupOf(service Setting) Setting {
	return Setting(p.expanded[p.inForce(service, "cleanup_service_name")] + "/unix")
}

// giveCleanup gives a service a copy of its cleanup service, with further options. The copy has a name that is free.
func (p *Plan) giveCleanup(service Setting, name string, options map[Setting]string) {
	original := p.cleanupOf(service)
	if own := strings.TrimSuffix(string(original), "/unix"); own != "cleanup" {
		name = own + "-tallyfold"
	}
	for p.written[Setting(name+"/unix")] != "" {
		name += "-tallyfold"
	}
	_, rest, _ := strings.Cut(p.written[original], " ")
	p.set(Setting(name+"/unix"), name+" "+rest)
	for _, option := range slices.Sorted(maps.Keys(options)) {
		p.set(Setting(name+"/unix").option(option), options[option])
	}
	p.set(service.option("cleanup_service_name"), name)
}
