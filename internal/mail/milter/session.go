package milter

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"time"

	protocol "github.com/d--j/go-milter"

	"tallyfold.org/tallyfold/internal/mail/known"
	"tallyfold.org/tallyfold/internal/mail/scan"
	"tallyfold.org/tallyfold/internal/mail/site"
)

// maxIncomingHeaders is twice the hops that Postfix lets a message make. Each
// removal has it read all the headers again, so a message with more is rejected.
const maxIncomingHeaders = 100

// maxSearchedBytes of a header are searched for a filter's verdict. A longer one is taken to have it.
const maxSearchedBytes = 256 << 10

// droppedFields are those that Postfix drops, unless it is told to keep them for us. A sender may have signed them,
// so they go only after the scan.
var droppedFields = [...]string{"Bcc", "Resent-Bcc", "Content-Length", "Return-Path"}

// A script may write a Bcc line for each recipient. A message beyond these limits is rejected, or its readers would see whom else it went to.
const (
	// maxDropped is twice the recipients that Postfix allows. Its cleanup service aborts after 10,000 removals.
	maxDropped = 2000
	// maxRereadBytes bounds its work, since it reads the header again for each.
	maxRereadBytes = 256 << 20
)

// contentTimeout is what docs/postfix.md gives Postfix.
const contentTimeout = 30 * time.Second

// ways has them by the milter_macro_daemon_name of an smtpd.
var ways = map[string]site.Way{"INBOUND": site.Inbound, "ACCEPTED": site.Accepted}

// session is one connection of a mail server, which brings one message after another.
type session struct {
	protocol.NoOpMilter
	config Config
	pauses *vigil
	site   *site.Site
	// caller is the mail server's address.
	caller netip.Addr
	// host is the name of the client, and client its address.
	host, client string
	// local says that the mail was handed to sendmail, which Postfix shows as a connection from no port on loopback.
	local bool

	message         *scan.Incoming
	incomingHeaders int // Those named like ours.
	dropped         [len(droppedFields)]int
	headerBytes     int
	// blindCopies says that one of the Bcc fields has an address.
	blindCopies bool
	// result and author are the values of our header and of From. junk says that a filter's field calls it spam.
	result, author string
	junk           bool
	arrival        site.Arrival
	// outgoing says that one of the relay's own users sends it, so it is not mail that the relay has received.
	outgoing bool
	// addressed is when the last recipient was named. The mail server waits for that answer before it sends any text.
	addressed time.Time
}

func (s *session) reset() {
	s.message.Reset()
	s.incomingHeaders, s.headerBytes = 0, 0
	s.blindCopies, s.result, s.author, s.junk = false, "", "", false
	clear(s.dropped[:])
	s.arrival = site.Arrival{}
}

func (s *session) Connect(host, _ string, port uint16, address string, _ protocol.Modifier) (*protocol.Response, error) {
	caller, host, _ := strings.Cut(host, " ")
	s.caller, _ = netip.ParseAddr(caller) // The guard has written it.
	s.host, s.client, s.local = host, address, port == 0 && net.ParseIP(address).IsLoopback()
	return protocol.RespContinue, nil
}

func (s *session) MailFrom(sender, _ string, m protocol.Modifier) (*protocol.Response, error) {
	s.reset()
	if s.isProbe(sender, m) {
		return s.answerProbe()
	}
	program, _, _ := strings.Cut(m.Get(protocol.MacroMTAVersion), " ")
	s.config.Scanner.Meet(s.config.Log, site.Server{Name: m.Get(protocol.MacroMTAFQDN), Program: program, Address: s.caller})
	s.outgoing = m.Get(protocol.MacroAuthAuthen) != ""
	s.message.SetClient(s.client)
	s.message.SetSender(sender)
	s.message.SetSenderTransport(m.Get(protocol.MacroMailMailer))
	return protocol.RespContinue, nil
}

func (s *session) RcptTo(address, _ string, m protocol.Modifier) (*protocol.Response, error) {
	s.message.AddRecipientBy(address, m.Get(protocol.MacroRcptMailer))
	s.addressed = time.Now()
	return protocol.RespContinue, nil
}

func (s *session) Header(name, value string, m protocol.Modifier) (*protocol.Response, error) {
	switch {
	case strings.EqualFold(name, scan.HeaderName):
		s.incomingHeaders++
		s.result = strings.TrimSpace(value)
	case strings.EqualFold(name, "From"):
		s.author = strings.TrimSpace(value)
	case strings.EqualFold(name, "Received"):
		s.arrival.AddReceived(value)
	case s.headerBytes+len(value) > maxSearchedBytes || known.SaysJunk(name, value):
		s.junk = true
	}
	for i, field := range droppedFields {
		if strings.EqualFold(name, field) {
			s.dropped[i]++
			s.blindCopies = s.blindCopies || strings.HasSuffix(field, "Bcc") && strings.Contains(value, "@")
		}
	}
	if !keepsSpace(m) && value != "" && value[0] != '\r' && value[0] != '\n' {
		value = " " + value
	}
	return protocol.RespContinue, s.writeHeader(name + ":" + value + "\r\n")
}

// keepsSpace is false of a mail server that takes the space after a field's colon off, and puts one there itself.
func keepsSpace(m protocol.Modifier) bool { return m.Protocol()&protocol.OptHeaderLeadingSpace != 0 }

func (s *session) Headers(protocol.Modifier) (*protocol.Response, error) {
	return protocol.RespContinue, s.writeHeader("\r\n")
}

// writeHeader dates a message by its first line. The envelope will not do, since a sender can take as long as it likes after that.
func (s *session) writeHeader(line string) error {
	came := s.pauses.earliest()
	if came.Before(s.addressed) {
		came = s.addressed
	}
	s.message.Date(came)
	s.headerBytes += len(line)
	_, err := io.WriteString(s.message, line)
	return err
}

func (s *session) BodyChunk(chunk []byte, _ protocol.Modifier) (*protocol.Response, error) {
	_, err := s.message.Write(chunk)
	return protocol.RespContinue, err
}

func (s *session) EndOfMessage(m protocol.Modifier) (*protocol.Response, error) {
	defer s.reset()
	log := s.config.Log.With("queue_id", m.Get(protocol.MacroQueueId))
	if s.incomingHeaders > maxIncomingHeaders {
		log.Warn("rejecting a message with too many headers like ours", "headers", s.incomingHeaders)
		return protocol.RejectWithCodeAndReason(550, "5.6.0 This message has too many "+scan.HeaderName+" headers")
	}
	if s.blindCopies && s.dropped[0]+s.dropped[1] > s.removable() {
		log.Warn("rejecting a message with more Bcc fields than can be removed", "most", s.removable())
		return protocol.RejectWithCodeAndReason(550, "5.6.0 This message has too many Bcc fields to hide; send it without them")
	}
	s.describeArrival(m)
	switch earlier, passed := s.site.Passed(s.arrival); {
	case s.outgoing:
		s.config.Scanner.Sent(log, s.message)
		return s.skip(log, m, scan.Own, "")
	case s.site.Repeats(s.arrival): // This is the end of the server's list of milters.
		s.confirm(log, s.result)
		return protocol.RespAccept, nil
	case passed && s.local && !earlier.Filtered:
		return s.skip(log, m, scan.Own, earlier.Result)
	case passed:
		if earlier.Filtered {
			s.confirm(log, earlier.Result)
		}
		return s.skip(log, m, scan.Passed, earlier.Result)
	}
	s.message.SetQueueID(s.arrival.Server, s.arrival.QueueID)
	s.message.SetPatience(contentTimeout)
	result := s.config.Scanner.Scan(log, s.message)
	action := s.config.actionFor(result)
	log.Info("message", "action", action, "outcome", result.String())
	switch action {
	case Reject:
		return protocol.RejectWithCodeAndReason(550, "5.7.1 "+refusal(result))
	case Defer:
		return protocol.RejectWithCodeAndReason(451, "4.7.1 "+refusal(result)+"; try again later")
	}
	s.site.Note(s.arrival, result.String())
	return protocol.RespAccept, s.replaceHeaders(m, result.String())
}

func (s *session) skip(log *slog.Logger, m protocol.Modifier, why scan.Exemption, result string) (*protocol.Response, error) {
	if s.site.Note(s.arrival, result) {
		s.config.Scanner.Skip(log, why, s.client)
	}
	return protocol.RespAccept, s.replaceHeaders(m, result)
}

func (s *session) describeArrival(m protocol.Modifier) {
	a := &s.arrival
	a.Server, a.QueueID, a.Way = m.Get(protocol.MacroMTAFQDN), m.Get(protocol.MacroQueueId), ways[m.Get(protocol.MacroDaemonName)]
	a.Host, a.Client, a.Author = s.host, s.client, s.author
	a.Body, a.Recipients = s.message.Hashes()
	if s.local {
		a.Way = site.Sendmail
	}
	if s.incomingHeaders == 1 {
		a.Result = s.result
	}
}

func (s *session) confirm(log *slog.Logger, result string) {
	if !s.junk {
		s.config.Scanner.Accepted(log, result)
	}
}

// refusal tells a sender enough for the postmaster to look the listing up.
func refusal(r scan.Result) string {
	return fmt.Sprintf("This message is listed as spam (Tallyfold %s %s)", r.Scheme, r.Fingerprint)
}

func (s *session) replaceHeaders(m protocol.Modifier, result string) error {
	if err := s.removeHeaders(m); err != nil {
		return err
	}
	if result == "" {
		return nil
	}
	if keepsSpace(m) {
		result = " " + result
	}
	return m.InsertHeader(0, scan.HeaderName, result)
}

func (s *session) removable() int { return min(maxDropped, maxRereadBytes/max(s.headerBytes, 1)) }

func (s *session) removeHeaders(m protocol.Modifier) error {
	left := s.removable()
	for i, name := range droppedFields {
		count := min(s.dropped[i], left)
		if err := remove(m, name, count); err != nil {
			return err
		}
		left -= count
	}
	return remove(m, scan.HeaderName, s.incomingHeaders)
}

func remove(m protocol.Modifier, name string, count int) error {
	for i := count; i > 0; i-- { // From the last, so that the others keep their numbers.
		if err := m.ChangeHeader(i, name, ""); err != nil {
			return fmt.Errorf("removing a header: %w", err)
		}
	}
	return nil
}

func (s *session) Abort(protocol.Modifier) error {
	s.reset()
	return nil
}

func (s *session) Cleanup(protocol.Modifier) { s.reset() }
