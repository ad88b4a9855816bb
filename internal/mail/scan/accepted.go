package scan

// This file tells the node which messages were finally accepted. A scan comes too early for that: its result is for the filters that decide.

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"regexp"

	"tallyfold.org/tallyfold/client"
)

const maxResultBytes = 1 << 10

// resultForm finds the status, and any signer, in what [Result.String] gave.
var resultForm = regexp.MustCompile(`^\s*([a-z_]+)(?:;\s+signer=([\w.-]+)|;\s+\w+=[^;\s]+)*\s*$`)

// Accepted takes the value of the header of a message that no filter has refused, or called spam. Its sender may then be learnt.
func (s *Scanner) Accepted(log *slog.Logger, result string) {
	found := resultForm.FindStringSubmatch(result)
	if found == nil || found[2] == "" {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), s.config.Timeout)
	defer cancel()
	if _, err := s.config.Node.Accepted(ctx, client.Acceptance{Status: found[1], Signer: found[2]}); err != nil {
		log.Warn("the node was not told of an accepted message, and may learn its sender later", "error", err)
	}
}

// maxSentNotes are on their way to the node at once. A further one is dropped, which loses only a chance to learn.
const maxSentNotes = 64

// Sent tells the node of a message that a user has logged in to send, so that it can trust the answers. The message does not wait for that.
func (s *Scanner) Sent(log *slog.Logger, in *Incoming) {
	h := readHeader(in.raw)
	id := h.Get("Message-ID")
	if id == "" || len(id) > maxAddressBytes {
		return
	}
	if s.sentNotes.Add(1) > maxSentNotes {
		s.sentNotes.Add(-1)
		return
	}
	go func() {
		defer s.sentNotes.Add(-1)
		ctx, cancel := context.WithTimeout(context.Background(), s.config.Timeout)
		defer cancel()
		if _, err := s.config.Node.Accepted(ctx, client.Acceptance{Own: id}); err != nil {
			log.Warn("the node was not told of a user's message, and will learn nothing from its answers", "error", err)
		}
	}()
}

func (s *Scanner) takeAcceptance(w http.ResponseWriter, r *http.Request, log *slog.Logger) {
	result, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxResultBytes))
	if err != nil || !resultForm.Match(result) {
		http.Error(w, "send the line that /scan answered, not the message", http.StatusBadRequest)
		return
	}
	s.Accepted(log, string(result))
}
