package connect

// This file merges the settings of docs/postfix.md, which gives the reason for each, with a site's own.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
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
)

// leftToMilter are the fields that Postfix is to keep for the scan, since a sender may have signed them. Bcc is
// not among them: nothing would remove it while the milter is down.
var leftToMilter = []string{"content-length", "return-path"}

// Change is to one setting. A nil value is that of one which is not written.
type Change struct {
	Setting Setting `json:"setting"`
	Was     *string `json:"was"`
	Now     *string `json:"now"`
	// Form is Was with the spaces or braces that were around it. Early records lack it.
	Form *string `json:"form,omitempty"`
}

// Plan has changes that postconf has tried, on a copy of the files.
type Plan struct {
	Changes []Change
	// Notes say what is left to the operator.
	Notes []string
	// Milter is its address, as Postfix names it.
	Milter string

	*Postfix
	draft files
	// copies has the names of the cleanup services that it adds.
	copies map[Setting]string
	// record is to be kept beside the draft. It is nil for an undo.
	record *record
}

var milterAddress = regexp.MustCompile(`\b(inet|unix):[^\s,{}$]+`)

// Milter returns the address that is set, or else the default.
func (p *Postfix) Milter() string {
	return cmp.Or(milterAddress.FindString(p.expanded["tallyfold"]), milterAddress.FindString(maskedValue(p.written["tallyfold"])), DefaultMilter)
}

// Plan returns what is missing for the ports that [Postfix.Ports] finds. With no milter, it keeps [Postfix.Milter].
func (p *Postfix) Plan(ctx context.Context, namedPort, milter string) (*Plan, error) {
	var major, minor int
	if _, err := fmt.Sscanf(p.expanded["mail_version"], "%d.%d", &major, &minor); err != nil || major*100+minor < 307 {
		return nil, fmt.Errorf("this is Postfix %s, and these settings take 3.7; %s", p.expanded["mail_version"], byHand)
	}
	ports, err := p.Ports(namedPort)
	if err != nil {
		return nil, err
	}
	plan := &Plan{Postfix: p, draft: maps.Clone(p.files), copies: map[Setting]string{}, Milter: cmp.Or(milter, p.Milter())}
	if err := cmp.Or(p.checkReading(ctx), p.checkPorts(ports), plan.nameMilter(), plan.checkForForgeries()); err != nil {
		return nil, err
	}
	for _, smtpd := range lo.Uniq(lo.Map(ports, func(port Setting, _ int) Setting { return p.smtpdOf(port) })) {
		plan.connectCleanup(smtpd)
		plan.connectMilter(smtpd)
	}
	if own := p.written["non_smtpd_milters"]; !plan.hasMilter("non_smtpd_milters") && !(refersTo(own, "smtpd_milters") && plan.hasMilter("smtpd_milters")) {
		plan.set("non_smtpd_milters", listOf("non_smtpd_milters", "$tallyfold", own))
	}
	if err := plan.keepRequeued(); err != nil {
		return nil, err
	}
	if err := plan.try(ctx, ports); err != nil {
		return nil, err
	}
	return plan, plan.extendRecord(namedPort)
}

func (p *Plan) set(s Setting, value string) {
	switch at, written := p.draft.find(s); {
	case !written:
		p.Changes = append(p.Changes, Change{Setting: s, Now: &value})
		p.draft.add(s, value)
	case p.draft.valueAt(at) != value:
		p.Changes = append(p.Changes, Change{s, new(p.draft.valueAt(at)), &value, new(at.form.of(p.draft[s.File()]))})
		p.draft.put(at, value)
	}
}

func (p *Plan) nameMilter() error {
	definition, written := p.written["tallyfold"]
	switch earlier := p.Postfix.Milter(); {
	case milterAddress.FindString(p.Milter) != p.Milter:
		return fmt.Errorf("%q is not a milter's address; write one like 127.0.0.1:7402 or unix:tallyfold/milter", p.Milter)
	case !written:
		p.set("tallyfold", "{ "+p.Milter+", "+milterLimits+" }")
	case strings.Contains(definition, earlier):
		p.set("tallyfold", strings.ReplaceAll(definition, earlier, p.Milter))
	case earlier != p.Milter || !strings.Contains(p.expanded["tallyfold"], earlier):
		return errors.New("main.cf has a parameter tallyfold that does not spell out the milter's address; correct that, or give it another name")
	}
	return nil
}

func (p *Plan) hasMilter(list Setting) bool {
	has := milterAddress.FindAllString(p.expanded[list], -1)
	return refersTo(p.draft.value(list), "tallyfold") || slices.Contains(has, p.Milter) || p.written["tallyfold"] != "" && slices.Contains(has, p.Postfix.Milter())
}

func hasOurRule(checks string) bool { return strings.Contains(checks, "X-Tallyfold") }

// checkForForgeries moves the site's own header checks to common_header_checks, so that requeued mail can have them too.
func (p *Plan) checkForForgeries() error {
	if hasOurRule(p.expanded["header_checks"]) {
		return nil
	}
	own := p.written["header_checks"]
	switch common, written := p.written["common_header_checks"]; {
	case hasOurRule(common):
		p.keepOwnChecks(own)
		p.set("header_checks", listOf("header_checks", "$common_header_checks", own))
	case !written:
		p.keepOwnChecks(own)
		p.set("common_header_checks", listOf("common_header_checks", dropForged, own))
		p.set("header_checks", "$common_header_checks")
	case own == "$common_header_checks":
		p.keepOwnChecks(common)
		p.set("common_header_checks", listOf("common_header_checks", dropForged, common))
	default:
		return errors.New("main.cf has a common_header_checks of its own; give that another name")
	}
	return nil
}

// keepOwnChecks gives only the site's own to whatever refers to header_checks. Our rule would change attached messages, or remove the real header.
func (p *Plan) keepOwnChecks(own string) {
	lists := map[Setting]string{"mime_header_checks": "$header_checks", "nested_header_checks": "$header_checks"}
	maps.Copy(lists, p.written)
	for _, s := range slices.Sorted(maps.Keys(lists)) {
		service, _, _ := s.split()
		if s.isService() || !refersTo(lists[s], "header_checks") || p.inForce(service, "header_checks") != "header_checks" {
			continue
		}
		p.set(s, replaceItems(lists[s], referenceTo("header_checks"), uncommented(own)))
		for _, other := range p.services("cleanup", "smtp", "lmtp") { // For one with header_checks of its own, the reference meant those.
			if s.File() == mainCF && p.inForce(other, "header_checks") != "header_checks" && p.inForce(other, s) == s {
				p.set(other.option(s), uncommented(lists[s]))
			}
		}
	}
}

// connectCleanup has a port keep signed fields for the milter, and check for forgeries.
func (p *Plan) connectCleanup(smtpd Setting) {
	cleanup := p.cleanupOf(smtpd)
	dropped := func(list Setting) (has, wanted []string) {
		has = items(p.expanded[list])
		return has, lo.Reject(has, func(name string, _ int) bool { return slices.Contains(leftToMilter, strings.ToLower(name)) })
	}
	if own, set := p.written[cleanup.option("message_drop_headers")]; set && own == "" && hasOurRule(p.valueFor(cleanup, "header_checks")) {
		_, wanted := dropped("message_drop_headers") // Earlier releases emptied it.
		p.set(cleanup.option("message_drop_headers"), strings.Join(wanted, ","))
	}
	options := map[Setting]string{}
	if has, wanted := dropped(p.inForce(cleanup, "message_drop_headers")); len(has) != len(wanted) {
		options["message_drop_headers"] = strings.Join(wanted, ",")
	}
	if checks := p.inForce(cleanup, "header_checks"); checks != "header_checks" && !hasOurRule(p.expanded[checks]) {
		options["header_checks"] = listOf(checks, dropForged, uncommented(p.written[checks]))
	}
	if len(options) > 0 {
		p.giveCleanup(smtpd, "inbound", options)
	}
}

func (p *Plan) connectMilter(smtpd Setting) {
	if name, set := p.written[p.inForce(smtpd, "milter_macro_daemon_name")]; !set {
		p.set(smtpd.option("milter_macro_daemon_name"), "INBOUND")
	} else if name != "INBOUND" {
		p.Notes = append(p.Notes, fmt.Sprintf("%s keeps its milter_macro_daemon_name, %s. So mail from loopback that has passed this server before is not judged again.", smtpd, name))
	}
	if milters := p.inForce(smtpd, "smtpd_milters"); !p.hasMilter(milters) {
		filtered := p.valueFor(smtpd, "content_filter") != ""
		p.set(milters, listOf(milters, "$tallyfold", p.written[milters], lo.Ternary(filtered, "", "$tallyfold")))
		if filtered {
			p.Notes = append(p.Notes, "There is a content filter. For senders to be learnt, give the smtpd that takes mail back from it the options in the manual's page on Postfix.")
		}
	}
}

func (p *Plan) keepRequeued() error {
	pickup := lo.FirstOrEmpty(p.services("pickup"))
	checks := p.inForce(p.cleanupOf(pickup), "header_checks")
	if pickup == "" || strings.Contains(p.expanded[checks], keepScored) {
		return nil
	}
	rest := uncommented(p.draft.value(checks)) // An option of that name cannot refer to it.
	if checks != "header_checks" {
		rest = listOf("requeued_header_checks", dropForged, rest)
	}
	if own, written := p.written["requeued_header_checks"]; !written {
		p.set("requeued_header_checks", listOf("requeued_header_checks", keepScored, rest))
	} else if !hasOurRule(own) {
		return errors.New("main.cf has a requeued_header_checks of its own; give that another name")
	}
	if p.written[checks] == "$requeued_header_checks" {
		return nil
	}
	if p.command(p.cleanupOf(pickup)) == "" {
		return fmt.Errorf("master.cf lacks %s, which %s uses", p.cleanupOf(pickup), pickup)
	}
	p.giveCleanup(pickup, "requeued", map[Setting]string{"header_checks": "$requeued_header_checks"})
	return nil
}

// giveCleanup gives a service a copy of its cleanup service, with further options. Those that ask for one of the same name share it.
func (p *Plan) giveCleanup(service Setting, name string, options map[Setting]string) {
	original := p.cleanupOf(service)
	key := original.option(Setting(name))
	if p.copies[key] == "" {
		p.copies[key] = p.copyCleanup(original, name, options)
	}
	p.set(service.option("cleanup_service_name"), p.copies[key])
}

// copyCleanup returns the copy's name, which was free.
func (p *Plan) copyCleanup(original Setting, name string, options map[Setting]string) string {
	own := strings.TrimSuffix(string(original), "/unix")
	if own != "cleanup" {
		name = own + "-tallyfold"
	}
	for p.draft.valueOf(Setting(name+"/unix")) != nil {
		name += "-tallyfold"
	}
	twin := Setting(name + "/unix")
	p.set(twin, name+strings.TrimPrefix(uncommented(p.draft.value(original)), own))
	if checks, set := p.written[original.option("header_checks")]; set && options["header_checks"] != "" {
		for s, list := range p.draft.all() { // As in keepOwnChecks.
			if in, option, _ := s.split(); in == twin && refersTo(list, "header_checks") {
				options[option] = replaceItems(list, referenceTo("header_checks"), uncommented(checks))
			}
		}
	}
	for _, option := range slices.Sorted(maps.Keys(options)) {
		p.set(twin.option(option), options[option])
	}
	return name
}
