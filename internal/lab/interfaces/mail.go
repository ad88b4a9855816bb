package interfaces

import (
	"bytes"
	"context"
	"errors"
	"strings"

	milter "github.com/d--j/go-milter"
)

// unmarked checks the header of a message that no other relay has had.
func unmarked(header string) error {
	switch status, _, _ := strings.Cut(strings.TrimSpace(header), ";"); status {
	case "not_popular":
		return nil
	case "stale", "unavailable", "uncounted":
		return errRefused
	}
	return errWrong
}

func scans(address string, bytes int) dialler {
	return func(ctx context.Context) (client, error) {
		next := letters(bytes)
		return overHTTP(address, func(w *web) error {
			w.fields = "Recipients: ada@example.org\r\n" // Or the site would count each message as another reader's, and hint at what they share.
			line, err := w.do("POST", "/scan", next())
			if err != nil {
				return err
			}
			return unmarked(string(line))
		})(ctx)
	}
}

func milters(address string, bytes int) dialler {
	return func(context.Context) (client, error) {
		c, next := milter.NewClient("tcp", address), letters(bytes)
		return inTurn(func() error { return showMilter(c, next()) }), nil
	}
}

// showMilter opens a connection for a message, as Postfix does for each of its clients.
func showMilter(c *milter.Client, message []byte) error {
	s, err := c.Session(nil)
	if err != nil {
		return err
	}
	defer s.Close()
	step := func(_ *milter.Action, failure error) { err = errors.Join(err, failure) }
	step(s.Conn("mx.example", milter.FamilyInet, 25, "192.0.2.7"))
	step(s.Helo("mx.example"))
	step(s.Mail("<a@example.net>", ""))
	step(s.Rcpt("<ada@example.org>", ""))
	step(s.DataStart())
	header, body, _ := bytes.Cut(message, []byte("\r\n\r\n"))
	for line := range strings.SplitSeq(string(header), "\r\n") {
		name, value, _ := strings.Cut(line, ":")
		step(s.HeaderField(name, value, nil))
	}
	step(s.HeaderEnd())
	changes, _, failure := s.BodyReadFrom(bytes.NewReader(body))
	if err := errors.Join(err, failure); err != nil {
		return err
	}
	if len(changes) != 1 {
		return errWrong
	}
	return unmarked(changes[0].HeaderValue)
}
