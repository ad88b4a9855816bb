package scan

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"regexp"
	"strings"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
	"tallyfold.org/tallyfold/internal/mail/site"
	"tallyfold.org/tallyfold/internal/node/access"
)

const (
	// maxPortConnections are served at once. Further ones wait their turn.
	maxPortConnections = 500
	// maxRequestHeaderBytes has room for a thousand recipients, and bounds what a stranger's connection holds.
	maxRequestHeaderBytes = 64 << 10
	// maxReadBytes of a message are read at a time.
	maxReadBytes = 128 << 10
	// slowClient is how long a filter may take over a message, or stay idle.
	slowClient = 30 * time.Second
	// filtersPatience is that of each recipe in contrib.
	filtersPatience = 6 * time.Second
	// drain is how long the requests in hand get to finish.
	drain = 5 * time.Second
)

// Serve is the scan port, for mail software that speaks no milter protocol. It runs until ctx is done.
//
// POST /scan takes a whole message. The request's Client-IP header may give the address that delivered
// it, Mail-From the envelope's sender, and Recipients its recipients, with commas between; MTA-Name and Queue-Id say where it is queued.
// "Altered: yes" says that no signature can vouch for it. The answer is the value for [HeaderName], on one line.
// POST /accepted takes that line back, once the message is finally accepted. POST /spam takes a message for [Scanner.ReportSpam],
// and POST /not-spam one for [Scanner.Withdraw]; both with a [ReporterHeader].
// POST /own says that the server in MTA-Name has taken a user's message, which it will not show.
func (s *Scanner) Serve(ctx context.Context, l net.Listener, gate access.Gate, log *slog.Logger) error {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /scan", func(w http.ResponseWriter, r *http.Request) { s.answer(w, r, log) })
	mux.HandleFunc("POST /accepted", func(w http.ResponseWriter, r *http.Request) { s.takeAcceptance(w, r, log) })
	mux.HandleFunc("POST /spam", func(w http.ResponseWriter, r *http.Request) { s.takeSpam(w, r, log) })
	mux.HandleFunc("POST /not-spam", func(w http.ResponseWriter, r *http.Request) { s.takeWithdrawal(w, r, log) })
	mux.HandleFunc("POST /own", func(_ http.ResponseWriter, r *http.Request) {
		s.meetCaller(log, r)
		s.Skip(log, Own, r.Header.Get("Client-IP"))
	})
	server := &http.Server{
		// A web page in the operator's browser can reach loopback too.
		Handler:        http.NewCrossOriginProtection().Handler(mux),
		MaxHeaderBytes: maxRequestHeaderBytes, ReadTimeout: slowClient, ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelError),
	}
	defer server.Close()
	failed := make(chan error, 1)
	go func() { failed <- gate.Serve(server, l, access.Places(maxPortConnections, 4)) }()
	select {
	case err := <-failed:
		return fmt.Errorf("serving the scan port: %w", err)
	case <-ctx.Done():
	}
	patience, cancel := context.WithTimeout(context.WithoutCancel(ctx), drain)
	defer cancel()
	_ = server.Shutdown(patience) // Close ends whatever is left.
	return nil
}

func (s *Scanner) answer(w http.ResponseWriter, r *http.Request, log *slog.Logger) {
	in := s.Receive()
	defer in.Reset()
	in.Date(time.Now().Add(-access.Waited(r)))
	in.SetPatience(filtersPatience)
	in.setEnvelope(r.Header)
	in.expected = int(min(r.ContentLength, MaxMessageBytes))
	if err := copyMessage(in, bufio.NewReaderSize(r.Body, min(in.expected, maxReadBytes))); err != nil {
		http.Error(w, "the message was cut short", http.StatusBadRequest)
		return
	}
	// A filter that Exim calls gets what Exim got. It is not told the signer, since only Exim knows whether the message is accepted.
	line, again := s.answers.Get(in.queueID)
	if in.server != "" && in.queueID != "" && len(in.server)+len(in.queueID) <= maxAddressBytes {
		s.meetCaller(log, r)
		line = s.scanOnce(log.With("queue_id", in.queueID), in)
		s.answers.Put(in.queueID, signerField.ReplaceAllString(line, ""))
	} else if !again {
		line = s.scanAndLog(log, in)
	}
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	fmt.Fprintln(w, line)
}

func (s *Scanner) meetCaller(log *slog.Logger, r *http.Request) {
	from, _ := netip.ParseAddrPort(r.RemoteAddr) // The port is one of TCP.
	s.Meet(log, site.Server{Name: r.Header.Get("MTA-Name"), Address: from.Addr()})
}

var signerField = regexp.MustCompile(`; signer=[^;]*`)

func (s *Scanner) scanAndLog(log *slog.Logger, in *Incoming) string {
	line := s.Scan(log, in).String()
	log.Info("message", "outcome", line)
	return line
}

// scanOnce gives what another of the site's servers has accepted the answer that it had there.
func (s *Scanner) scanOnce(log *slog.Logger, in *Incoming) string {
	h := readHeader(in.raw)
	a := site.Arrival{Server: in.server, QueueID: in.queueID, Way: site.Inbound, Client: in.client, Author: h.Get("From")}
	a.Body, a.Recipients = in.Hashes()
	if result := h.only(HeaderName); len(result) <= maxResultBytes && resultForm.MatchString(result) {
		a.Result = result
	}
	for i, received := range h.Values("Received") {
		if i > 0 || !strings.Contains(received, in.queueID) { // Exim has added its own by now.
			a.AddReceived(received)
		}
	}
	earlier, passed := s.Site.Passed(a)
	if passed {
		s.Skip(log, Passed, in.client)
	} else {
		earlier.Result = s.scanAndLog(log, in)
	}
	s.Site.Note(a, earlier.Result)
	return cmp.Or(earlier.Result, withStatus(client.Uncounted, reasonOwn).String())
}

func (in *Incoming) setEnvelope(h http.Header) {
	in.SetClient(h.Get("Client-IP"))
	in.SetQueueID(h.Get("MTA-Name"), h.Get("Queue-Id"))
	in.altered = h.Get("Altered") == "yes"
	for _, sender := range h.Values("Mail-From") {
		in.SetSender(sender)
	}
	for _, recipients := range h.Values("Recipients") {
		for address := range strings.SplitSeq(recipients, ",") {
			in.AddRecipient(address)
		}
	}
}

// mailboxLine begins a message that procmail pipes, or that comes from an mbox. "From :" would be a field, and must stay.
// An editor may have put a byte order mark before either.
var mailboxLine = regexp.MustCompile(`^\x{feff}?(?:From [ \t]*(?:[^\s:].*|\r)?\n)?`)

func copyMessage(to io.Writer, message io.Reader) error {
	const mostLineBytes = 1 << 10
	ahead, err := mailbox.WithLineFeeds(bufio.NewReader(message))
	if err != nil {
		return err
	}
	start, err := ahead.Peek(mostLineBytes)
	if err != nil && err != io.EOF {
		return err
	}
	_, _ = ahead.Discard(len(mailboxLine.Find(start))) // So much is in the buffer.
	_, err = io.Copy(to, ahead)
	return err
}
