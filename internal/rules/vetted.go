package rules

import (
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Vetted has signatures of stamps that have been found true. Each has its key, so it is so under any version. The zero value has none.
type Vetted struct{ signatures map[signed]bool }

type signed struct {
	key             sig.PublicKey
	body, signature string
}

func signedOf(c sig.Claim) signed { return signed{c.Key, string(c.Body), string(c.Signature)} }

// Vet checks the signatures of some stamps together. If one is false it finds none true, and each is then checked alone.
func (v *Version) Vet(stamps []evidence.Report) Vetted {
	var claims []sig.Claim
	vetted := Vetted{make(map[signed]bool, len(stamps))}
	for _, r := range stamps {
		if c, err := v.signature(r); err == nil && r.Item.Scheme() == evidence.Stamp {
			claims, vetted.signatures[signedOf(c)] = append(claims, c), true
		}
	}
	if !v.Network.VerifyAll(claims) {
		return Vetted{}
	}
	return vetted
}

// CheckStamp is CheckEvidence for a stamp whose signature may have been vetted.
func (v *Version) CheckStamp(r evidence.Report, vetted Vetted) error {
	if c, err := v.signature(r); err != nil || r.Item.Scheme() == evidence.Stamp && vetted.signatures[signedOf(c)] {
		return err
	}
	return v.CheckEvidence(r)
}
