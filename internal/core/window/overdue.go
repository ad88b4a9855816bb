package window

// A version that spreads late finds claims that were saved under a key which it had already ended.
// They stay in the store as they were signed, and are marked when they are shown.

import "tallyfold.org/tallyfold/internal/rules/evidence"

// provesOverdue says whether a record is such a claim, and notes its signer if so.
func (k *counter) provesOverdue(r *record) bool {
	marked, may := k.seat.Rules.AsOverdue(r.report())
	if !may {
		return false
	}
	signer := k.signerOf(marked)
	if signer == 0 || r.signer != signer && k.seat.Rules.CheckEvidence(marked) != nil {
		return false
	}
	r.signer = signer
	return true
}

// shown returns a true record's report, as others can verify it under this version.
func (k *counter) shown(r *record) evidence.Report {
	if marked, may := k.seat.Rules.AsOverdue(r.report()); may && r.signer == k.signerOf(marked) {
		return marked
	}
	return r.report()
}
