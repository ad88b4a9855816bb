package doctor

// This file checks the path from the site's mail software to the node. It delivers no mail.

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/mail/connect"
)

const (
	startMilter = "start the milter: systemctl enable --now tallyfold-milter. If it runs, "
	reachNode   = "see that the node runs, and that the milter is given its --dir; the milter's log has the error"
)

// MailPath says where the site's mail software is. What is left empty is checked only if it has been connected in its usual place.
type MailPath struct {
	// PostfixDir has Postfix's settings, and Service names its port, if that is not 25.
	PostfixDir, Service string
	// Rspamd is the address of its normal worker.
	Rspamd string
	// Expected says that this is the machine's one node, so that a Postfix here should use it.
	Expected bool
}

// Examine returns nothing if there is no such software.
func (m MailPath) Examine(ctx context.Context) (findings []Finding) {
	note := func(check string, f Finding) {
		f.Check = check
		findings = append(findings, f)
	}
	hasRspamd := m.Rspamd != "" || connect.Rspamd(connect.DefaultRspamdDir).HasRecipe()
	postfix, err := connect.ReadPostfix(ctx, m.PostfixDir)
	switch {
	case err != nil && m.PostfixDir != "":
		note("postfix", failure("name the folder of its main.cf with --postfix", "%v", err))
	case err != nil:
	case m.PostfixDir != "" || postfix.Mentions():
		note("postfix", checkPostfix(ctx, postfix, m.Service))
	case m.Expected && !hasRspamd:
		note("postfix", doubt("tallyfold connect postfix", "it is installed, but shows Tallyfold no mail"))
	}
	if hasRspamd {
		note("rspamd", checkRspamd(ctx, cmp.Or(m.Rspamd, connect.DefaultRspamd), err == nil && !postfix.Mentions()))
	}
	return findings
}

func checkPostfix(ctx context.Context, postfix *connect.Postfix, service string) Finding {
	ports, err := postfix.Ports(service)
	if err != nil {
		return doubt("do that", "%v", err)
	}
	if err := postfix.CheckHeader(ports); err != nil {
		return failure("do that, and reload Postfix", "%v", err)
	}
	plan, unplanned := postfix.Plan(ctx, service, "")
	var lacking []string
	if unplanned == nil {
		lacking = lo.Map(plan.Changes, func(c connect.Change, _ int) string { return string(c.Setting) })
	}
	for _, port := range ports {
		switch err := postfix.Probe(ctx, port); {
		case err == nil:
		case errors.Is(err, connect.ErrNoServer):
			return failure("start Postfix", "%v", err)
		case errors.Is(err, connect.ErrNoNode):
			return failure(reachNode, "%v", err)
		case unplanned != nil:
			return doubt("send a message, and see whether it gets a header", "%v; also, %v", err, unplanned)
		case !errors.Is(err, connect.ErrNoMilter):
			return doubt("send a message with `tallyfold send`, and see whether it gets a header", "%v", err)
		case lo.ContainsBy(lacking, func(s string) bool { return strings.HasSuffix(s, "smtpd_milters") }):
			return failure("tallyfold connect postfix", "its smtpd_milters lack Tallyfold, so mail at %s passes unchecked", port)
		default:
			return failure(startMilter+"see that Postfix has been reloaded, and that the milter's --allow-from has this machine",
				"mail at %s passes unchecked: the milter at %s does not answer it", port, plan.Milter)
		}
	}
	if unplanned != nil {
		return doubt("see whether a stranger's message gets a header", "mail from this machine reaches the node, but %v", unplanned)
	}
	if len(lacking) > 0 {
		return doubt("tallyfold connect postfix --dry-run shows them", "mail reaches the node, but these settings are missing: %s", strings.Join(lacking, ", "))
	}
	return good("mail at %s reaches the milter, and the milter reaches its node", postfix.Address(ports[0]))
}

func checkRspamd(ctx context.Context, address string, unconnectedPostfix bool) Finding {
	switch milterAhead, err := connect.ProbeRspamd(ctx, address); {
	case errors.Is(err, connect.ErrNoRecipe):
		return failure("tallyfold connect rspamd, and restart it", "%v", err)
	case errors.Is(err, connect.ErrNoScanPort):
		return failure(startMilter+"give it --scan "+connect.DefaultScanPort+", and "+reachNode, "%v", err)
	case err != nil:
		return failure("start Rspamd, or name its normal worker with --rspamd", "%v", err)
	case milterAhead && unconnectedPostfix:
		return failure("tallyfold connect postfix", "it scores the milter's header, but Postfix does not use the milter, so only senders write one")
	case milterAhead:
		return good("it scores the milter's header")
	}
	return good("it reaches the scan port, and the milter reaches its node")
}
