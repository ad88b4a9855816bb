package rules

// This file is what a counting window of more than one epoch changes. See docs/window.md.

import (
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Reach returns the counting window: in how many epochs after that of its date a report counts. It is at least Hold - 1.
func (v *Version) Reach() uint64 { return v.Roster.WindowEpochs(v.Genesis.Epoch) }

// Counts says whether a report that is dated in one epoch counts in another.
func (v *Version) Counts(dated, epoch uint64) bool { return dated <= epoch && epoch-dated <= v.Reach() }

// Fresh says whether a report that counts in an epoch is dated in that one, or the one before.
func (v *Version) Fresh(r evidence.Report, epoch uint64) bool { return v.EpochOf(r)+Hold > epoch }

// Payers is [Proof.Holders], with those of the fresh reports in the others' places too. Anyone can
// replay an old report, so its holder must neither lend a proof its quietness, nor be made loud by one.
func (v *Version) Payers(p Proof) []roster.ID {
	payers := make([]roster.ID, 0, len(p.Reports))
	for _, r := range p.Reports {
		if v.Roster.Sizes.Window.Seconds == 0 || v.Fresh(r, p.CountedIn) {
			payers = append(payers, r.Holder)
		}
	}
	for i := 0; 0 < len(payers) && len(payers) < len(p.Reports); i++ {
		payers = append(payers, payers[i])
	}
	return payers
}

// outlivesKey says whether a true claim is of no use to a proof of an epoch, since its key has left the roster.
// Such a key may be anyone's, and can sign with any date. The bar allows for that only while it lingers.
func (v *Version) outlivesKey(s Signing, countedIn uint64) bool {
	if s.Scheme != evidence.Claim || s.Dated+lingers > countedIn || v.Policy().Trusts(genesis.AnyClaims) {
		return false
	}
	_, former := v.Roster.FormerKeyIn(s.Holder, s.Dated)
	return former
}

// SignerOf returns the key that must have signed a report, and whether the report is otherwise true.
func (v *Version) SignerOf(r evidence.Report) (sig.PublicKey, bool) {
	key, err := v.signer(r)
	return key, err == nil
}

// Truths says of each report, whatever its date and committee, whether it is true.
func (v *Version) Truths(reports []evidence.Report) []bool {
	truths, signatures := make([]bool, len(reports)), make([][]check, len(reports))
	for i, r := range reports {
		if c, err := v.signature(r); err == nil && v.Sampled(r) {
			truths[i], signatures[i] = true, []check{{c, r}}
		}
	}
	for _, i := range v.findFalse(signatures) {
		truths[i] = false
	}
	return truths
}
