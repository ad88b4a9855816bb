package verify

import (
	"errors"
	"fmt"
	"time"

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
	voters := v.headVoters(period, c)
	version, err := v.certifying(c.Network, period, voters)
	if err != nil {
		return head, "", err
	}
	proposal, err := rules.ReadProposal(period, c.Proposal)
	if err != nil || !proposal.IsHead() {
		return head, "", errors.New("its proposal is not that of a head")
	}
	if next := v.rosters.Version(period.Version + 1); next != nil {
		version.Later = []*roster.Roster{next}
		if proposal.Jury != rules.ClosingHead && period.Epoch >= next.FromEpoch && !v.hasHonestVoter(version, period.Epoch, voters) {
			return head, "", fmt.Errorf("roster %d had replaced its witnesses by epoch %d", next.Version, period.Epoch)
		}
	}
	head = proposal.With(rules.Votes{
		Sound:   rules.Certificate{Signers: c.Sound.Signers, Signature: c.Sound.Signature},
		Unsound: rules.Certificate{Signers: c.Unsound.Signers, Signature: c.Unsound.Signature},
	})
	witnesses := version.Witnesses(period.Epoch)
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

// headVoters returns the witnesses that a certificate names, or none if its version is unknown. It checks no signature.
func (v Verifier) headVoters(period wire.Period, c client.HeadCertificate) (voters []uint32) {
	version, err := v.under(period.Version)
	if err != nil {
		return nil
	}
	votes := rules.Votes{Sound: rules.Certificate{Signers: c.Sound.Signers}, Unsound: rules.Certificate{Signers: c.Unsound.Signers}}
	for _, id := range votes.All().Voters(version.Witnesses(period.Epoch)) {
		voters = append(voters, uint32(id))
	}
	return voters
}
