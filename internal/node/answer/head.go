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

// MemoryCertificate converts the way from a head to the note of an entry.
func MemoryCertificate(head client.HeadCertificate, e rules.Entry, reported bool, way []rules.Summary) client.MemoryCertificate {
	c := client.MemoryCertificate{HeadCertificate: head, Entry: Entries(rules.Bars{}, []rules.Entry{e})[0]}
	if reported {
		c.Status = client.Reported
	}
	for _, s := range way {
		c.Summaries, c.ListedMS = append(c.Summaries, s.Pack()), s.TimeMS
	}
	return c
}
