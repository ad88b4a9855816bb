package scan

// This file reports the mail that a user, a trap or a filter has called spam.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
	"tallyfold.org/tallyfold/internal/mail/judge"
	"tallyfold.org/tallyfold/internal/mail/keyset"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
	"tallyfold.org/tallyfold/internal/mail/stock"
	"tallyfold.org/tallyfold/internal/node/access"
)

// A report waits for the node's rate and its disk for up to spamPatience.
const spamPatience, spamRetryEvery = 30 * time.Second, 100 * time.Millisecond

// ReportSpam returns a line such as "taken; keys=6" once the report is on the node's disk, or a status that says why none was made.
// Bad input is a [client.Error] with the code 400. After any other error, sending the message again does no harm.
func (s *Scanner) ReportSpam(ctx context.Context, message io.Reader, by client.Reporter) (string, error) {
	return s.prepareReport(message, by, nil)(ctx)
}

// prepareReport takes the request headers of the scan port too.
func (s *Scanner) prepareReport(message io.Reader, by client.Reporter, envelope http.Header) errand {
	reports, verdict, err := s.readSpam(message, envelope)
	byFilter := envelope.Values("Client-IP") != nil
	return func(ctx context.Context) (string, error) {
		if verdict.Wanted() { // By an envelope, or a signature, that the saved copy may no longer have.
			return verdict.Status, nil
		}
		if err != nil {
			return "", err
		}
		return s.deliverForms(ctx, reports, verdict, by, byFilter)
	}
}

func (s *Scanner) deliverForms(ctx context.Context, reports []client.SpamReport, verdict mailbox.Verdict, by client.Reporter, byFilter bool) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, spamPatience)
	defer cancel()
	var line string
	for i, report := range reports {
		report.Reporter = by
		if len(reports) == 2 {
			report.OtherForm = &reports[1-i].Message
		}
		next, err := s.deliverSpam(ctx, report, byFilter)
		if err != nil {
			return "", err
		}
		if line = cmp.Or(line, next); next == client.Allowed || next == client.Known {
			break
		}
	}
	if !slices.ContainsFunc(reports, func(r client.SpamReport) bool { return keyset.HasWhole(r.Message, verdict) }) {
		line = strings.Replace(line, "; keys=", "; copy=changed; keys=", 1)
	}
	return line, nil
}

// deliverSpam is more patient for a filter, which has gone on and will not try again.
func (s *Scanner) deliverSpam(ctx context.Context, m client.SpamReport, byFilter bool) (string, error) {
	receipt, err := s.sendSpam(ctx, m)
	for wait := spamRetryEvery; overloaded(client.Judgement{}, err) || byFilter && ctx.Err() == nil && (unanswered(err) || unavailable(err)); {
		time.Sleep(wait)
		wait = min(wait+spamRetryEvery/4, describeEvery) // Thousands may be waiting.
		receipt, err = s.sendSpam(ctx, m)
	}
	switch {
	case err != nil:
		s.node.Store(nil)
		return "", err
	case receipt.Status != client.Taken:
		return receipt.Status, nil
	}
	if receipt.Local {
		receipt.Status += "; evidence=local"
	}
	if receipt.Unstamped != "" {
		receipt.Status += "; stamps=refused"
		s.node.Store(nil)
	}
	return fmt.Sprintf("%s; keys=%d; fingerprint=%x", receipt.Status, len(receipt.Keys), []byte(receipt.Keys[0])), nil
}

// ReadSaved reads a message as it was read when it came, and returns what the relay said of it then. It does not call the node.
func (s *Scanner) ReadSaved(message io.Reader) (client.Message, mailbox.Verdict, error) {
	forms, verdict, err := s.readSpam(message, nil)
	if err != nil {
		return client.Message{}, verdict, err
	}
	return forms[0].Message, verdict, nil
}

// readSpam returns a report for each form that the message may have come in, and what the relay said of it then.
// One that a filter has only just been given has a Client-IP, and any such header or wrapping is its sender's.
func (s *Scanner) readSpam(message io.Reader, envelope http.Header) (r []client.SpamReport, verdict mailbox.Verdict, err error) {
	in := s.Receive()
	defer in.Reset()
	switch err := copyMessage(in, message); {
	case err != nil:
		return r, verdict, &client.Error{Code: http.StatusBadRequest, Message: "the message was cut short"}
	case in.dropped == reasonTooLarge:
		return []client.SpamReport{{}}, verdict, nil // It has no keys.
	case in.dropped != "":
		return r, verdict, errors.New("too much other mail is in memory")
	case !mailbox.IsMessage(in.raw):
		return r, verdict, &client.Error{Code: http.StatusBadRequest, Message: "this is not mail; send the whole message, with its header"}
	}
	saved := keyset.Saved{Raw: in.raw}
	if envelope.Values("Client-IP") == nil {
		if saved, err = s.open(in.raw); err != nil {
			return r, verdict, &client.Error{Code: http.StatusBadRequest, Message: err.Error()}
		}
	}
	verdict = saved.Verdict()
	if verdict.Status == "" && saved.Submitted(s.Site.Runs) { // Such mail gets no header.
		verdict = mailbox.Verdict{Status: client.Uncounted, Reason: reasonOwn}
	}
	digests := saved.Digests()
	for _, form := range saved.Forms() {
		inner := &Incoming{raw: form}
		inner.setEnvelope(envelope)
		m, unchecked := s.read(inner)
		if envelope.Values("Client-IP") == nil {
			m.Network = fingerprint.Network(saved.Stranger(s.Site.Names))
		}
		// A signature may have expired since, or a field that it covers have been removed.
		m.Aligned = m.Aligned || verdict.Signer != "" && verdict.Signer == domainOf(m.From) && saved.HasSignature
		if report := (client.SpamReport{Message: m, Unchecked: unchecked, Digests: digests}); len(m.Signers) > 0 { // It is the form that was signed.
			r = slices.Insert(r, 0, report)
		} else {
			r = append(r, report)
		}
	}
	return r, verdict, nil
}

func (s *Scanner) open(raw []byte) (keyset.Saved, error) {
	s.parsers <- struct{}{}
	defer func() { <-s.parsers }()
	return keyset.Open(raw)
}

func (s *Scanner) sendSpam(ctx context.Context, report client.SpamReport) (client.SpamReceipt, error) {
	if g := s.config.Gateway; g != nil {
		node, err := s.describeNode(ctx)
		if err != nil {
			return client.SpamReceipt{}, err
		}
		for _, key := range append(judge.SpamPlanFor(report.Message, false, new(stock.Stock)).Report, fingerprint.OriginKeys(report.Message)...) {
			report.Stamps = append(report.Stamps, client.Key{Fingerprint: key, Stamp: g.stamp(key, node, time.Now())})
		}
	}
	return s.config.Node.ReportSpam(ctx, report)
}

// ReporterHeader names who calls a message spam, at the scan port: "operator", "trap", "filter", or "user" and a name.
const ReporterHeader = "Reporter"

// reporterOf takes a request that names none for a filter's if it has an envelope, and otherwise for a user's.
func reporterOf(r *http.Request) (client.Reporter, error) {
	by, user, _ := strings.Cut(r.Header.Get(ReporterHeader), " ")
	if by == "" && r.Header.Values("Client-IP") != nil {
		by = client.ByFilter
	}
	reporter, err := access.AccountOf(r).Vouch(client.Reporter{By: by, User: user})
	if err != nil {
		return reporter, &client.Error{Code: http.StatusForbidden, Message: err.Error()}
	}
	return reporter, nil
}

func (s *Scanner) takeSpam(w http.ResponseWriter, r *http.Request, log *slog.Logger) {
	s.aside(w, r, log, "spam report", func(by client.Reporter) errand { return s.prepareReport(r.Body, by, r.Header) })
}
