package cli

import (
	"errors"
	"net/http"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/mailbox"
	"tallyfold.org/tallyfold/internal/program"
)

func TestAReportThatCannotCountIsKeptWithoutAdviceToWait(t *testing.T) {
	err := notTaken(mailbox.Message{Name: "offer.eml"}, &client.Error{Code: http.StatusConflict, Message: "join with an invitation"})
	if !errors.Is(err, program.ErrTemporary) || err.Error() != "offer.eml: join with an invitation" {
		t.Errorf("got %v; temporary: %v", err, errors.Is(err, program.ErrTemporary))
	}
}
