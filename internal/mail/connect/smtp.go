package connect

// This file tries the path from a mail server's port to the node.

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/smtp"
	"net/textproto"
	"regexp"
	"strings"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/mail/milter"
)

// smtpPatience allows for postscreen's wait, and for Postfix's for a milter that hangs.
const smtpPatience = 45 * time.Second

// The ways in which that path is broken.
var (
	ErrNoServer = errors.New("no mail server answers")
	ErrNoMilter = errors.New("the mail server takes mail without the milter")
	ErrNoNode   = errors.New("the milter gets no answer from its node")
	// ErrRefused says nothing of the path: the site's own rules may refuse our mail.
	ErrRefused = errors.New("the mail server refuses")
)

// greet returns a session in which mail can begin. It goes by the server's own name, which resolves.
func (p *Postfix) greet(ctx context.Context, port Setting) (*smtp.Client, error) {
	address, name := p.Address(port), p.expanded["myhostname"]
	conn, err := (&net.Dialer{Timeout: smtpPatience}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoServer, err)
	}
	_ = conn.SetDeadline(time.Now().Add(smtpPatience)) // It fails only once closed.
	context.AfterFunc(ctx, func() { conn.Close() })
	if p.valueFor(port, Setting(p.command(port)+"_upstream_proxy_protocol")) == "haproxy" {
		from, to := conn.LocalAddr().(*net.TCPAddr), conn.RemoteAddr().(*net.TCPAddr)
		// If this fails, so does the greeting.
		fmt.Fprintf(conn, "PROXY %s %s %s %d %d\r\n", lo.Ternary(from.IP.To4() != nil, "TCP4", "TCP6"), from.IP, to.IP, from.Port, to.Port)
	}
	session, err := smtp.NewClient(conn, name)
	if err == nil {
		err = session.Hello(name)
	}
	if err == nil {
		if offered, _ := session.Extension("STARTTLS"); offered { // Some insist on it. The server is the operator's own, under another name than its certificate's.
			err = session.StartTLS(&tls.Config{InsecureSkipVerify: true})
		}
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("%w at %s: %w", ErrNoServer, address, err)
	}
	return session, nil
}

// Probe returns nil if mail at a port reaches the milter, and the milter reaches its node. It sends no message.
func (p *Postfix) Probe(ctx context.Context, port Setting) error {
	session, err := p.greet(ctx, port)
	if err != nil {
		return err
	}
	defer session.Close()
	defer session.Quit()
	err = session.Mail(milter.ProbeSender)
	switch refusal, refused := errors.AsType[*textproto.Error](err); {
	case err == nil:
		return ErrNoMilter
	case !refused:
		return fmt.Errorf("%w at %s: %w", ErrNoServer, p.Address(port), err)
	case strings.Contains(refusal.Msg, milter.ProbeReached):
		return nil
	case strings.Contains(refusal.Msg, milter.ProbeLost):
		return ErrNoNode
	default:
		return failed("the probe before the milter can answer", err)
	}
}

// failed tells a refusal from a fault of the server's own, which has the status 4.3.
func failed(what string, err error) error {
	if refusal, refused := errors.AsType[*textproto.Error](err); refused && !strings.HasPrefix(refusal.Msg, "4.3.") {
		return fmt.Errorf("%w %s: %w", ErrRefused, what, err)
	}
	return fmt.Errorf("the mail server fails to take %s: %w", what, err)
}

var queuedAs = regexp.MustCompile(`queued as (\w+)`)

// Send gives a port a message, as a stranger would, and returns its queue id.
func (p *Postfix) Send(ctx context.Context, port Setting, recipient string, message []byte) (queueID string, err error) {
	name := p.expanded["myhostname"]
	session, err := p.greet(ctx, port)
	if err != nil {
		return "", err
	}
	defer session.Close()
	defer session.Quit()
	if err := session.Mail("postmaster@" + name); err != nil {
		return "", failed("the sender", err)
	}
	if err := session.Rcpt(recipient); err != nil {
		return "", fmt.Errorf("%w mail for %s (%w); name one of its users with --to", ErrRefused, recipient, err)
	}
	// Package smtp would drop the last answer, which has the id.
	text := session.Text
	if err := text.PrintfLine("DATA"); err != nil {
		return "", err
	}
	if _, _, err := text.ReadResponse(354); err != nil {
		return "", failed("the message", err)
	}
	body := text.DotWriter()
	_, _ = body.Write(message) // Close returns the error.
	if err := body.Close(); err != nil {
		return "", err
	}
	_, answer, err := text.ReadResponse(250)
	if err != nil {
		return "", failed("the message", err)
	}
	if found := queuedAs.FindStringSubmatch(answer); found != nil {
		return found[1], nil
	}
	return "", fmt.Errorf("%w to say where it has queued the message: %s", ErrRefused, answer)
}
