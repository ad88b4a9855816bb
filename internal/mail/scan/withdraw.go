package scan

// This file takes reports of spam back.

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"

	"tallyfold.org/tallyfold/client"
)

// Withdraw returns the line of [Withdrawn], once that is on the node's disk. Its errors are as those of [Scanner.ReportSpam].
func (s *Scanner) Withdraw(ctx context.Context, message io.Reader, by client.Reporter) (string, error) {
	return s.prepareWithdrawal(message, by)(ctx)
}

func (s *Scanner) prepareWithdrawal(message io.Reader, by client.Reporter) errand {
	forms, _, err := s.readSpam(message, nil)
	return func(ctx context.Context) (string, error) {
		if err != nil {
			return "", err
		}
		return s.withdrawForms(ctx, forms, by)
	}
}

func (s *Scanner) withdrawForms(ctx context.Context, forms []client.SpamReport, by client.Reporter) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, spamPatience)
	defer cancel()
	var ended []client.LocalReport
	for _, form := range forms {
		done, err := s.config.Node.Withdraw(ctx, client.Withdrawal{Reporter: by, Message: &form.Message})
		if err != nil {
			return "", err
		}
		ended = append(ended, done.Reports...)
	}
	return Withdrawn(ended), nil
}

// SharedField ends the line of a withdrawal if a network has been told of the report, and keeps it.
const SharedField = "; shared=yes"

// Withdrawn returns a line such as "withdrawn; reports=2", or "not_reported".
func Withdrawn(ended []client.LocalReport) string {
	if len(ended) == 0 {
		return "not_reported"
	}
	line := fmt.Sprintf("withdrawn; reports=%d", len(ended))
	if slices.ContainsFunc(ended, func(r client.LocalReport) bool { return r.Shared }) {
		line += SharedField
	}
	return line
}

func (s *Scanner) takeWithdrawal(w http.ResponseWriter, r *http.Request, log *slog.Logger) {
	s.aside(w, r, log, "withdrawal", func(by client.Reporter) errand { return s.prepareWithdrawal(r.Body, by) })
}
