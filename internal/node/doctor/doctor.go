// Package doctor finds what keeps a node from working, and says how to put it right.
//
// It leaves the node's folder as it was and takes no lock, so it is safe beside
// a running node. It learns more from a running one, but needs none.
package doctor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/allow"
	"tallyfold.org/tallyfold/internal/mail/known"
	"tallyfold.org/tallyfold/internal/mail/onsite"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/home"
)

// patience bounds each wait for a port or a node.
const patience = 5 * time.Second

// Verdict is how a check came out.
type Verdict string

// The verdicts, from best to worst.
const (
	Good    Verdict = "ok"
	Doubt   Verdict = "warn" // The node can work, but someone should look.
	Failure Verdict = "FAIL"
)

// Finding is the outcome of one check. Unless it is good, it has a fix.
type Finding struct {
	Check   string  `json:"check"`
	Verdict Verdict `json:"verdict"`
	Found   string  `json:"found"`
	Fix     string  `json:"fix,omitempty"`
}

func good(format string, args ...any) Finding {
	return Finding{Verdict: Good, Found: fmt.Sprintf(format, args...)}
}

func doubt(fix, format string, args ...any) Finding {
	return Finding{Verdict: Doubt, Found: fmt.Sprintf(format, args...), Fix: fix}
}

func failure(fix, format string, args ...any) Finding {
	return Finding{Verdict: Failure, Found: fmt.Sprintf(format, args...), Fix: fix}
}

// patient is what the checks have learned of a node so far.
type patient struct {
	dir string
	machine

	config  home.Config
	token   string
	allowed *allow.File
	genesis *genesis.Genesis
	// roster is the version in effect, or for a newcomer the one that it waits for.
	roster *roster.Roster
	latest *roster.Roster
	self   roster.Member
	// early is set for a newcomer whose neighbours do not let it in yet, and which runs as a follower.
	early bool
	// status is nil unless the node is running, and refusal is then why it gave none.
	status  *client.Status
	refusal error
}

// Examine checks the node whose folder is dir. It stops early only if the
// remaining checks would have nothing to go on.
func Examine(ctx context.Context, dir string) []Finding {
	return (&patient{dir: dir, machine: thisMachine()}).examine(ctx)
}

func (p *patient) examine(ctx context.Context) (findings []Finding) {
	note := func(check string, f Finding) bool {
		f.Check = check
		findings = append(findings, f)
		return f.Verdict != Failure
	}
	if !note("settings", p.checkSettings()) {
		return findings
	}
	for _, idle := range p.allowed.List().Warnings() {
		note("allow", failure(idle.Fix, "%s", idle.Found))
	}
	if p.config.Alone {
		p.ask(ctx)
		note("disk", p.checkDisk())
		note("ports", p.checkPorts(ctx))
		note("node", p.checkNode())
		return findings
	}
	member := !p.config.Follower
	usable := note("roster", p.checkRoster(ctx))
	if services := p.services(); member && len(services) > 0 { // They may be why it is off the roster.
		note("authorities", p.checkAuthorities(ctx, services))
	}
	if !usable {
		return findings
	}
	p.ask(ctx)
	note("seed", p.checkSeed())
	note("keys", p.checkKeys())
	note("disk", p.checkDisk())
	note("clock", p.checkClock())
	note("ports", p.checkPorts(ctx))
	note("juries", p.checkJuries(ctx))
	note("neighbours", p.checkNeighbours(ctx))
	for _, warning := range p.warnings() {
		note(warning.Topic, doubt(warning.Fix, "%s", warning.Found))
	}
	if f, uncounted := p.checkCounting(); member && uncounted {
		note("mail", f)
	}
	note("node", p.checkNode())
	return findings
}

// unusable does not blame a file that is only kept from whoever asks.
func unusable(fix string, err error) Finding {
	if errors.Is(err, fs.ErrPermission) {
		fix = "give doctor with sudo, or as the node's user, who must be able to read that"
	}
	return failure(fix, "%v", err)
}

func (p *patient) checkSettings() Finding {
	var err error
	if p.config, err = home.ReadConfig(p.dir); err != nil {
		return unusable("put that right, and run doctor again", err)
	}
	gate, err := p.config.Gate(p.dir)
	if err != nil {
		return unusable("make the token, or empty api_token_file in node.toml", err)
	}
	p.token = gate.Token
	if err := home.CheckSettings(p.dir); err != nil {
		return unusable("put that right; a running node keeps to its old settings, but none will start", err)
	}
	if p.allowed, err = allow.Open(filepath.Join(p.dir, allow.FileName), slog.New(slog.DiscardHandler)); err != nil {
		return unusable("put that right; a running node keeps to the last good list, but none will start", err)
	}
	if _, err := known.Open(filepath.Join(p.dir, known.FileName)); err != nil {
		return unusable("put that right, or remove the file and seed it again", err)
	}
	if _, err := onsite.Open(filepath.Join(p.dir, onsite.ReportsFile), p.config.Local); err != nil {
		return unusable("put that right, or the node will not start", err)
	}
	return good("node.toml is in order")
}

// ask takes the status of whatever serves at the API's address, if it is this node.
func (p *patient) ask(ctx context.Context) {
	via := &http.Client{Timeout: patience, Transport: &http.Transport{DisableKeepAlives: true}}
	status, err := client.New(p.config.LocalAPI(), via).WithToken(p.token).Status(ctx)
	if p.describesItself(status) {
		p.status = &status
	} else {
		p.refusal = err
	}
}

func (p *patient) describesItself(status client.Status) bool {
	if p.config.Alone {
		return status.Alone
	}
	network := p.genesis.ID()
	return string(status.Network) == string(network[:]) && (roster.ID(status.Peer) == p.self.ID || p.early && status.Follower)
}

// warnings returns those of a running node, but for the ones that doctor finds without it.
func (p *patient) warnings() []client.Trouble {
	if p.status == nil {
		return nil
	}
	idle := p.allowed.List().Warnings()
	return slices.DeleteFunc(p.status.Warnings, func(w client.Trouble) bool {
		return w.Topic == "seed" || w.Topic == "roster" || slices.Contains(idle, w)
	})
}

// wantsToken reports whether a node answered, but did not take the token in its file.
func (p *patient) wantsToken() bool {
	refusal, ok := errors.AsType[*client.Error](p.refusal)
	return ok && refusal.Code == http.StatusUnauthorized
}

// hangs reports whether the API's port took the call, and gave no answer.
func (p *patient) hangs() bool {
	failed, ok := errors.AsType[*net.OpError](p.refusal)
	return os.IsTimeout(p.refusal) && !(ok && failed.Op == "dial")
}

func (p *patient) checkNode() Finding {
	const fix = "see to the other findings; if there are none, wait a minute, and ask other operators whether their nodes are current"
	switch s := p.status; {
	case p.wantsToken():
		return doubt("restart the node, which has not read the present token", "it runs, but does not let doctor in")
	case p.hangs():
		return failure("see whether it is stopped, or its disk hangs; then systemctl restart tallyfold", "something listens at %s, but gives no answer", p.config.LocalAPI())
	case s == nil:
		return doubt("systemctl start tallyfold, or tallyfold run --dir "+p.dir, "it is not running, so some checks could not be made")
	case s.Alone:
		return good("running alone")
	case p.early && !s.Stale:
		return good("waiting for its version of the roster to begin, and answering lookups meanwhile")
	case s.Cause != nil && !s.Stale:
		return failure(s.Cause.Fix, "it takes no mail: %s", s.Cause.Found)
	case s.Cause != nil:
		return failure(s.Cause.Fix, "it is stale: %s", s.Cause.Found)
	case s.Epoch == 0:
		return failure(fix, "it has no epoch yet")
	case s.Stale:
		return failure(fix, "it is stale: %s", s.Why)
	default:
		return good("current in epoch %d, with %d on its list", s.Epoch, s.Listed)
	}
}
