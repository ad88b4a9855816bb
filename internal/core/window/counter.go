package window

import (
	"hash/maphash"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// A counter reads the store by the rules of one roster version.
type counter struct {
	seat  role.Seat
	store *Store
}

// firstCounting returns the first epoch whose reports still count in one that is kept.
func (k *counter) firstCounting() uint64 { return rules.Before(k.store.oldest, k.seat.Rules.Reach()) }

// firstKept is firstCounting, with the spare reports.
func (k *counter) firstKept() uint64 {
	return min(k.firstCounting(), max(k.firstDate(), k.store.forgotten))
}

func (k *counter) succeededBy(epoch uint64) bool {
	later := k.seat.Rules.Later
	return len(later) > 0 && later[0].FromEpoch <= epoch
}

func (k *counter) inForce(now role.Moment) bool {
	return k.seat.Rules.Roster.FromEpoch <= now.Epoch && !k.succeededBy(now.Epoch)
}

// signerOf returns what record.signer must be for a report to be true under this version, or 0 if it cannot be.
func (k *counter) signerOf(r evidence.Report) uint64 {
	if key, ok := k.seat.Rules.SignerOf(r); ok {
		return maphash.Bytes(secret, key[:])
	}
	return 0
}

// Counting returns the true reports of an item that count in an epoch, in the order of holders, and the work of finding them.
// There is one for each holder and source. What was true under another version need not be: a key or a source may have gone.
func (k *counter) Counting(item evidence.Item, epoch uint64) ([]evidence.Report, params.Work) {
	return k.dated(item, rules.Before(epoch, k.seat.Rules.Reach()), epoch)
}

// dated is Counting for the reports that are dated from first to last.
func (k *counter) dated(item evidence.Item, first, last uint64) (reports []evidence.Report, work params.Work) {
	isTrue := func(r *record) bool {
		signer := k.signerOf(r.report())
		if work += params.MessageWork; r.signer == 0 && signer != 0 {
			if work += 3 * params.SignatureWork; k.seat.Rules.CheckEvidence(r.report()) == nil {
				r.signer = signer
			}
		}
		return signer != 0 && r.signer == signer || k.provesOverdue(r)
	}
	for _, r := range k.store.latest(item, first, last, isTrue) {
		reports = append(reports, k.shown(r))
	}
	return reports, work
}
