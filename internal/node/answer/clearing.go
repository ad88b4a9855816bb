package answer

import (
	"cmp"
	"encoding/hex"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clearing"
)

// Clearing converts the account of one key.
func Clearing(a clearing.Account) client.Clearing {
	c := client.Clearing{Fingerprint: hex.EncodeToString([]byte(a.Key)), Members: a.Asking.Members, Authorities: a.Asking.Authorities}
	if c.Cleared = a.Until != 0; c.Cleared {
		c.Until = date(a.Until)
	}
	for _, asker := range a.Askers {
		c.Reason = cmp.Or(c.Reason, asker.Reason)
	}
	return c
}

// ClearingBar says how many of the voices must ask.
func ClearingBar(v *clearing.Voices) client.ClearingBar {
	return client.ClearingBar{MembersNeeded: v.Needed.Members, AuthoritiesNeeded: v.Needed.Authorities}
}

// ClearingCertificate converts an account in full.
func ClearingCertificate(s client.Standing, network [32]byte, a clearing.Account) client.ClearingCertificate {
	var pleas []*clearing.Plea
	if a.Until != 0 {
		pleas = each(a.Askers, func(a clearing.Asker) *clearing.Plea { return a.Plea })
	}
	return client.ClearingCertificate{
		Standing: s, Clearing: Clearing(a), ClearingBar: ClearingBar(a.Voices), Network: network[:], RosterVersion: a.Voices.Version,
		Askers: each(a.Askers, asker), Pleas: each(pleas, (*clearing.Plea).Bytes),
	}
}

func asker(a clearing.Asker) client.Asker {
	converted := client.Asker{Made: date(a.Made), Until: date(a.Until), Reason: a.Reason}
	if signer := a.Plea.Signer; signer.IsAuthority() {
		converted.Authority = signer.Authority[:]
	} else {
		converted.Member = new(uint32(signer.Member))
	}
	return converted
}

func date(seconds int64) time.Time { return time.Unix(seconds, 0).UTC() }
