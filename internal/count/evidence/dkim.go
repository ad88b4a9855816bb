package evidence

import (
	"crypto/sha256"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/excerpt"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

const dkimDomain sig.Domain = "dkim"

// NewDKIM is what a holder makes of its relay's excerpt. It signs that too, or a
// forwarder could put a copy that is already counted in the place of this one.
func NewDKIM(net *sig.Network, key *sig.PrivateKey, fingerprint, cut []byte, holder roster.ID, at time.Time) []byte {
	h := header(0, at)
	return slices.Concat(h, net.Sign(key, dkimDomain, append(signed(h, holder, string(fingerprint)), cut...)), cut)
}

func checkExcerpt(r Report) error {
	e, err := excerpt.Parse(r.Evidence[SignedBytes:])
	if err != nil {
		return err
	}
	return e.Check(r.Item.Fingerprint(), Date(r.Evidence))
}

// OnePerCopy returns, of one item's reports, each whose signed copy and holder no earlier one that it returns has. Anybody
// who has seen an excerpt can report it as well, and that is no forgery; but it adds nothing. No signature is checked.
func OnePerCopy(reports []Report) []Report {
	if len(reports) == 0 || reports[0].Item.Scheme() != DKIM {
		return reports
	}
	copies, holders := map[[sha256.Size]byte]bool{}, map[roster.ID]bool{}
	return slices.DeleteFunc(slices.Clone(reports), func(r Report) bool {
		signed, err := excerpt.CopyOf(r.Evidence[SignedBytes:])
		if err != nil || copies[signed] || holders[r.Holder] {
			return true
		}
		copies[signed], holders[r.Holder] = true, true
		return false
	})
}
