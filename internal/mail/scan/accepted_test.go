package scan

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
)

// learner is the part of a node that is told of accepted mail.
type learner struct{ accepted client.Acceptance }

func (l *learner) Accepted(_ context.Context, a client.Acceptance) (client.Standing, error) {
	l.accepted = a
	return client.Standing{}, nil
}

func TestTheNodeIsToldOnlyOfAcceptedMailThatWasAligned(t *testing.T) {
	for signer, want := range map[string]client.Acceptance{"": {}, "club.example": {Signer: "club.example", Status: client.NotPopular}} {
		node, result := &fakeNode{}, withStatus(client.NotPopular, "")
		result.Signer, result.Epoch, result.Fingerprint = signer, 7, "ab"
		New(Config{Node: node, Timeout: time.Minute}).Accepted(slog.New(slog.DiscardHandler), result.String())
		if node.accepted != want {
			t.Errorf("%v: the node was told %+v", result, node.accepted)
		}
	}
}

func (*learner) Withdraw(context.Context, client.Withdrawal) (client.Withdrawn, error) {
	return client.Withdrawn{}, nil
}
