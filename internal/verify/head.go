package verify

import (
	"errors"
	"fmt"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/wire"
)

func (v Verifier) head(c client.HeadCertificate) (string, error) {
	_, words, err := v.witnessed(c)
	return words, err
}

// witnessed returns a head that its witnesses signed, and says so in words.
func (v Verifier) witnessed(c client.HeadCertificate) (head rules.Update, words string, err error) {
	made := time.UnixMilli(c.Head.TimeMS)
	period := wire.Period{Version: c.Head.RosterVersion, Epoch: v.genesis.EpochAt(made)}
	version, err := v.certifying(c.Network, period)
	if err != nil {
		return head, "", err
	}
	proposal, err := rules.ReadProposal(period, c.Proposal)
	if err != nil || !proposal.IsHead() {
		return head, "", errors.New("its proposal is not that of a head")
	}
	head = proposal.With(rules.Votes{
		Sound:   rules.Certificate{Signers: c.Sound.Signers, Signature: c.Sound.Signature},
		Unsound: rules.Certificate{Signers: c.Unsound.Signers, Signature: c.Unsound.Signature},
	})
	witnesses := version.Witnesses(period.Epoch)
	if err := v.checkNotReplaced(version, witnesses, head); err != nil {
		return head, "", err
	}
	verified, err := version.VerifyUpdate(witnesses, head)
	if err != nil {
		return head, "", err
	}
	if answer.Head(head, verified.Digest()) != c.Head {
		return head, "", errors.New("the head that it names is not the one that was signed")
	}
	return head, fmt.Sprintf("%x is a %s head of %s, in epoch %d; %d of the %d witnesses, %d of them sound, signed that",
		verified.Digest(), c.Head.Kind, made.UTC().Format(time.RFC3339), period.Epoch,
		c.Head.Votes, len(witnesses.Jurors), head.Certificate.Count()), nil
}

// checkNotReplaced refuses a head from when a later version was due, unless an honest witness must have signed it. None does once that has begun.
func (v Verifier) checkNotReplaced(version *rules.Version, witnesses *rules.Jury, head rules.Update) error {
	next, signers := v.rosters.Version(head.Version+1), head.Votes().All()
	if next == nil || head.Epoch < next.FromEpoch {
		return nil
	}
	governing, known := v.governing(head.Epoch)
	voters := lo.Map(signers.Voters(witnesses), func(id roster.ID, _ int) uint32 { return uint32(id) })
	switch {
	case known && version.SignedByMembers(witnesses, signers, governing), v.hasHonestVoter(version, head.Epoch, voters):
		return nil
	case !v.sits(head.Period, 0):
		return errCannotSign(head.Period)
	case head.Jury != rules.ClosingHead:
		return fmt.Errorf("roster %d had replaced its witnesses by epoch %d", next.Version, head.Epoch)
	}
	return nil
}
