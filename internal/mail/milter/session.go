package milter

import (
	"fmt"
	"io"
	"mime"
	"net/mail"
	"strings"

	protocol "github.com/d--j/go-milter"
)

// HeaderName is the header in which a message's outcome is written.
const HeaderName = "X-Tallyfold"

const (
	// maxIncomingHeaders is twice the hops that Postfix lets a message make. Each
	// removal has it read all the headers again, so a message with more is rejected.
	maxIncomingHeaders = 100
	// A message with more headers than this, of any name, is too large: each costs memory to parse.
	maxHeaders = 1000
	// Recipients beyond these many, and addresses beyond this size, are taken to be in no signature.
	maxRecipients   = 1000
	maxAddressBytes = 512
)

// session is one connection of a mail server, which brings one message after another.
type session struct {
	protocol.NoOpMilter
	judge *judge

	text            buffer
	recipients      []string
	authors         int    // From headers.
	author          string // The value of the last.
	headers         int
	incomingHeaders int // Those named like ours.
}

func (s *session) reset() {
	s.text.reset()
	*s = session{judge: s.judge, text: s.text}
}

func (s *session) MailFrom(_, _ string, _ protocol.Modifier) (*protocol.Response, error) {
	s.reset()
	return protocol.RespContinue, nil
}

func (s *session) RcptTo(address, _ string, _ protocol.Modifier) (*protocol.Response, error) {
	if len(s.recipients) < maxRecipients && len(address) <= maxAddressBytes {
		s.recipients = append(s.recipients, strings.Clone(address))
	}
	return protocol.RespContinue, nil
}

func (s *session) Header(name, value string, _ protocol.Modifier) (*protocol.Response, error) {
	switch {
	case strings.EqualFold(name, HeaderName):
		s.incomingHeaders++
	case strings.EqualFold(name, "From"):
		s.authors, s.author = s.authors+1, value
	}
	if s.headers++; s.headers > maxHeaders {
		s.text.drop(reasonTooLarge)
	}
	s.text.add([]byte(name + ":" + value + "\r\n"))
	return protocol.RespContinue, nil
}

func (s *session) Headers(protocol.Modifier) (*protocol.Response, error) {
	s.text.add([]byte("\r\n"))
	return protocol.RespContinue, nil
}

func (s *session) BodyChunk(chunk []byte, _ protocol.Modifier) (*protocol.Response, error) {
	s.text.add(chunk)
	return protocol.RespContinue, nil
}

func (s *session) EndOfMessage(m protocol.Modifier) (*protocol.Response, error) {
	defer s.reset()
	log := s.judge.Log.With("queue_id", m.Get(protocol.MacroQueueId))
	if s.incomingHeaders > maxIncomingHeaders {
		log.Warn("rejecting a message with too many headers like ours", "headers", s.incomingHeaders)
		return protocol.RejectWithCodeAndReason(550, "5.6.0 This message has too many "+HeaderName+" headers")
	}
	o := uncounted(s.text.dropped)
	if s.text.dropped == "" {
		o = s.judge.decide(log, message{raw: s.text.bytes, recipients: s.recipients, from: s.from()})
	}
	log.Info("message", "action", o.action, "outcome", o.String())
	switch o.action {
	case Reject:
		return protocol.RejectWithCodeAndReason(550, "5.7.1 "+o.refusal())
	case Defer:
		return protocol.RejectWithCodeAndReason(451, "4.7.1 "+o.refusal()+"; try again later")
	}
	return protocol.RespAccept, s.replaceHeaders(m, o)
}

func (s *session) replaceHeaders(m protocol.Modifier, o outcome) error {
	for i := s.incomingHeaders; i > 0; i-- { // From the last, so that the others keep their numbers.
		if err := m.ChangeHeader(i, HeaderName, ""); err != nil {
			return fmt.Errorf("removing a header: %w", err)
		}
	}
	return m.InsertHeader(0, HeaderName, " "+o.String())
}

// from returns the address of the message's author. With several there is
// none, since a signature could be on one and a reader be shown another.
func (s *session) from() string {
	if s.authors != 1 || len(s.author) > maxAddressBytes {
		return ""
	}
	address, err := addresses.Parse(strings.Join(strings.Fields(s.author), " "))
	if err != nil {
		return ""
	}
	return address.Address
}

// addresses reads an address whatever the character set of the name beside it.
var addresses = mail.AddressParser{WordDecoder: &mime.WordDecoder{
	CharsetReader: func(_ string, text io.Reader) (io.Reader, error) { return text, nil },
}}

func (s *session) Abort(protocol.Modifier) error {
	s.reset()
	return nil
}

func (s *session) Cleanup(protocol.Modifier) { s.reset() }
