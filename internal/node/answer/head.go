package answer

import (
	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/rules"
)

// Head names the head that has a digest.
func Head(u rules.Update, digest [32]byte) client.Head {
	return client.Head{
		Digest: digest, Kind: rules.HeadKinds[u.Jury], TimeMS: u.Time.UnixMilli(),
		RosterVersion: u.Version, Votes: u.Votes().Count(),
	}
}

// HeadCertificate converts a head with its votes. The answer names that head, and not the node's newest.
func HeadCertificate(s client.Standing, network [32]byte, u rules.Update) client.HeadCertificate {
	s.Head = Head(u, u.Digest())
	return client.HeadCertificate{
		Standing: s, Network: network[:], Proposal: u.Proposal.Pack(),
		Sound:   client.Votes{Signers: u.Signers, Signature: u.Signature},
		Unsound: client.Votes{Signers: u.Unsound.Signers, Signature: u.Unsound.Signature},
	}
}
