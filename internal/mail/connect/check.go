package connect

// This file looks for settings by which mail would pass unscanned or lose its header, and for any that a plan would change by the way.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/samber/lo"
)

const byHand = "make the settings by hand, as the manual's page on Postfix says"

// checkPorts refuses those at which we cannot tell that every stranger's mail would be scanned.
func (p *Postfix) checkPorts(ports []Setting) error {
	for _, port := range ports {
		smtpd := p.smtpdOf(port)
		overrides := p.valueFor(smtpd, "receive_override_options")
		switch {
		case p.command(smtpd) != "smtpd":
			return fmt.Errorf("master.cf lacks %s, which %s uses", smtpd, port)
		case p.command(p.cleanupOf(smtpd)) != "cleanup":
			return fmt.Errorf("master.cf lacks %s, which %s uses", p.cleanupOf(smtpd), smtpd)
		case p.valueFor(smtpd, "smtpd_proxy_filter") != "":
			return fmt.Errorf("with %s the milters of %s see no text; %s", p.inForce(smtpd, "smtpd_proxy_filter"), port, byHand)
		case p.valueFor(smtpd, "smtpd_milter_maps") != "":
			return fmt.Errorf("%s may give strangers' mail other milters; %s", p.inForce(smtpd, "smtpd_milter_maps"), byHand)
		case strings.Contains(overrides, "no_milters") || strings.Contains(overrides, "no_header_body_checks"):
			return fmt.Errorf("%s has receive_override_options = %s, which turns off the milter, or the check for a forged header; take that out", smtpd, overrides)
		}
	}
	return nil
}

// CheckHeader names a setting by which the rule against a forged header removes the real one.
func (p *Postfix) CheckHeader(ports []Setting) error {
	for _, s := range slices.Sorted(maps.Keys(p.expanded)) {
		if slices.Contains([]Setting{"milter_header_checks", "smtp_header_checks", "lmtp_header_checks"}, s.name()) && strings.Contains(p.expanded[s], "/^X-Tallyfold:/ IGNORE") {
			return fmt.Errorf("%s removes the milter's own header; give it only your own checks", s)
		}
	}
	if !slices.ContainsFunc(ports, func(port Setting) bool { return p.valueFor(p.smtpdOf(port), "content_filter") != "" }) {
		return nil
	}
	for _, back := range p.services("smtpd") {
		overrides := p.valueFor(back, "receive_override_options")
		submits := p.expanded[back.option("smtpd_sasl_auth_enable")] == "yes"
		removes := hasOurRule(p.valueFor(p.cleanupOf(back), "header_checks")) && !strings.Contains(overrides, "no_header_body_checks")
		restores := p.timesShown(back) > 0 && !strings.Contains(overrides, "no_milters")
		if p.valueFor(back, "content_filter") == "" && !submits && removes && !restores {
			return fmt.Errorf("mail that the content_filter hands back to %s loses its header; add no_header_body_checks to that service's receive_override_options", back)
		}
	}
	return nil
}

// timesShown says how often an smtpd's milters have ours.
func (p *Postfix) timesShown(smtpd Setting) int {
	return lo.Count(milterAddress.FindAllString(p.valueFor(smtpd, "smtpd_milters"), -1), p.Milter())
}

// try has postconf read the draft. It must mean what the files do now, but for our own items.
func (p *Plan) try(ctx context.Context, ports []Setting) error {
	after, err := interpret(ctx, p.Dir, p.draft)
	if err != nil {
		return err
	}
	if err := cmp.Or(after.checkReading(ctx), after.CheckHeader(ports)); err != nil {
		return err
	}
	for _, port := range ports {
		if smtpd := p.smtpdOf(port); after.timesShown(smtpd) == 0 || after.timesShown(smtpd) > max(2, p.timesShown(smtpd)) {
			return fmt.Errorf("cannot tell where the milter would be in %s; %s", p.inForce(smtpd, "smtpd_milters"), byHand)
		}
	}
	for _, s := range slices.Sorted(maps.Keys(p.expanded)) {
		// The last lists every table by default, so that proxymap may open it.
		if s.isService() || slices.Contains([]Setting{"tallyfold", "cleanup_service_name", "message_drop_headers", "proxy_read_maps"}, s.name()) {
			continue
		}
		if !slices.Equal(p.ownItems(s), after.ownItems(s)) {
			return fmt.Errorf("%s would change by the way, from %q to %q; %s", s, p.expanded[s], after.expanded[s], byHand)
		}
	}
	return nil
}

// ownItems leaves out ours from the lists that may have them.
func (p *Postfix) ownItems(s Setting) []string {
	mayCheck := slices.Contains([]Setting{"header_checks", "common_header_checks", "requeued_header_checks"}, s.name())
	return lo.Reject(items(p.expanded[s]), func(item string, _ int) bool {
		return mayCheck && item == dropForged || milterAddress.FindString(item) == p.Milter()
	})
}
