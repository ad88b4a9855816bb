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

	"tallyfold.org/tallyfold/internal/mail/milter"
)

// smtpPatience allows for postscreen's wait, and for Postfix's for a milter that hangs.
const smtpPatience = 45 * time.Second

// The ways in which that path is broken.
var (
	ErrNoServer = errors.New("no mail server answers")
	ErrNoMilter = errors.New("the mail server takes mail without the milter")
	ErrNoNode   = errors.New("the milter gets no answer from its node")
)

// greet returns a session in which mail can begin. It goes by the server's own name, which resolves.
func greet(ctx context.Context, address, name string) (*smtp.Client, error) {
	conn, err := (&net.Dialer{Timeout: smtpPatience}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoServer, err)
	}
	_ = conn.SetDeadline(time.Now().Add(smtpPatience)) // It fails only once closed.
	context.AfterFunc(ctx, func() { conn.Close() })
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
	session, err := greet(ctx, p.Address(port), p.expanded["myhostname"])
	if err != nil {
		return err
	}
	defer session.Close()
	defer session.Quit()
	switch refusal, refused := errors.AsType[*textproto.Error](session.Mail(milter.ProbeSender)); {
	case !refused:
		return ErrNoMilter
	case strings.Contains(refusal.Msg, milter.ProbeReached):
		return nil
	case strings.Contains(refusal.Msg, milter.ProbeLost):
		return ErrNoNode
	default:
		return fmt.Errorf("something refuses the probe before the milter can answer: %w", refusal)
	}
}

var queuedAs = regexp.MustCompile(`queued as (\w+)`)

// Send gives a port a message, as a stranger would, and returns its queue id.
func (p *Postfix) Send(ctx context.Context, port Setting, recipient string, message []byte) (queueID string, err error) {
	name := p.expanded["myhostname"]
	session, err := greet(ctx, p.Address(port), name)
	if err != nil {
		return "", err
	}
	defer session.Close()
	defer session.Quit()
	if err := session.Mail("postmaster@" + name); err != nil {
		return "", fmt.Errorf("the mail server refuses the sender: %w", err)
	}
	if err := session.Rcpt(recipient); err != nil {
		return "", fmt.Errorf("the mail server refuses mail for %s (%w); name one of its users with --to", recipient, err)
	}
	// Package smtp would drop the last answer, which has the id.
	text := session.Text
	if err := text.PrintfLine("DATA"); err != nil {
		return "", err
	}
	if _, _, err := text.ReadResponse(354); err != nil {
		return "", err
	}
	body := text.DotWriter()
	_, _ = body.Write(message) // Close returns the error.
	if err := body.Close(); err != nil {
		return "", err
	}
	_, answer, err := text.ReadResponse(250)
	if found := queuedAs.FindStringSubmatch(answer); err == nil && found != nil {
		return found[1], nil
	}
	return "", fmt.Errorf("the mail server has not queued the message: %s", answer)
}
