// Package answer puts what a peer knows into the JSON types of the HTTP API.
//
// It does no I/O, so the simulator's clients get the same answers as a node's.
package answer

import (
	"encoding/hex"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Standing judges a peer's standing against the clock.
func Standing(s peer.Standing, now clock.Time) client.Standing {
	return client.Standing{Epoch: s.Epoch, Stale: s.Stale(now) != ""}
}

// Verdict looks an item up. A stale peer does not guess, even about an item
// that it lists. The standing must have been read before the list is, or it
// could vouch for a list that was still incomplete.
func Verdict(s client.Standing, l *list.List, item evidence.Item) client.Verdict {
	v := client.Verdict{Fingerprint: fingerprint(item), Scheme: item.Scheme().String(), Status: client.NotPopular}
	if s.Stale {
		v.Status = client.Stale
	} else if e, listed := l.Lookup(item); listed {
		v.Status, v.Count, v.CountedIn = client.Popular, e.Count, e.CountedIn
	}
	return v
}

// Entries converts entries of the list, or changes to it.
func Entries(entries []list.Entry) []client.Entry {
	return each(entries, func(e list.Entry) client.Entry {
		return client.Entry{
			Fingerprint: fingerprint(e.Item), Scheme: e.Item.Scheme().String(),
			Count: e.Count, CountedIn: e.CountedIn,
		}
	})
}

// Certificate converts what shows that an entry is listed.
func Certificate(s client.Standing, network [32]byte, c peer.Certificate) client.Certificate {
	n := c.Edition
	signatures, _ := role.UnpackSignatures(n.Signatures) // The peer has just checked them.
	return client.Certificate{
		Standing: s, Entry: Entries([]list.Entry{c.Entry})[0],
		Network: network[:], RosterVersion: c.RosterVersion, Beacon: c.Beacon, Jurors: c.Jurors,
		Edition: client.Edition{
			Epoch: n.Epoch, Slot: n.Slot, Editor: n.Author, Entries: n.Body,
			Votes: each(signatures, func(s role.Signature) client.Vote {
				return client.Vote{Juror: uint32(s.Signer), Signature: s.Bytes}
			}),
		},
	}
}

// Report converts a peer's own report.
func Report(s client.Standing, r peer.Report) client.Report {
	report := client.Report{
		Standing: s, State: r.State, ReportEpoch: r.Epoch,
		Fingerprint: fingerprint(r.Item), Scheme: r.Item.Scheme().String(),
		Holder: uint32(r.Holder), Evidence: r.Evidence,
		Committee: ids(r.Committee), CommitteeIndex: uint32(r.CommitteeIndex),
		Attempt: r.Attempt, Beacon: r.Beacon,
		Receipts: each(r.Receipts, func(r peer.Receipt) client.Receipt {
			return client.Receipt{Member: uint32(r.Member), Signature: r.Signature}
		}),
	}
	if in := r.Inclusion; in.Root != nil {
		report.Inclusion = &client.Inclusion{
			Digests: hexes(in.Digests), Index: in.Index, Leaves: in.Leaves,
			Path: hexes(in.Path), Root: in.Root,
		}
	}
	return report
}

// Tally converts what an item's committees said.
func Tally(s client.Standing, t peer.Tally) client.Tally {
	tally := client.Tally{
		Standing: s, TallyEpoch: t.Epoch, Committee: ids(t.Committee),
		Tallies: each(t.Tallies, func(t peer.SignedTally) client.SignedTally {
			return client.SignedTally{Member: uint32(t.Member), Count: t.Count, Signature: t.Signature}
		}),
		Holders: each(t.Reports, func(r peer.HeldReport) uint32 { return uint32(r.Holder) }),
		Reports: each(t.Reports, func(r peer.HeldReport) client.HolderReport {
			return client.HolderReport{Holder: uint32(r.Holder), Evidence: r.Evidence}
		}),
	}
	if t.Majority {
		tally.Count = &t.Count
	}
	return tally
}

// Status converts the part of a node's status that its peer knows. The
// neighbours are those of its latest Effects.Links.
func Status(s client.Standing, p peer.Status, neighbours []roster.ID) client.Status {
	return client.Status{
		Standing: s, Peer: uint32(p.Self), Peers: p.Peers, RosterVersion: p.RosterVersion,
		Threshold: p.Threshold, BeaconEpoch: p.BeaconEpoch, Beacon: p.Beacon, EditionLagMS: p.EditionLag.Milliseconds(),
		Committee: p.Committee, Roles: append([]string{}, p.Roles...),
		Neighbours: ids(neighbours), Links: p.Linked, Heard: p.Heard, Silent: ids(p.Silent),
		Listed: p.Listed, Held: p.Held, PendingReports: p.PendingReports, TalliedReports: p.TalliedReports,
		CatchingUp: p.CatchingUp, LogDamaged: p.LogDamaged, Counters: p.Counters,
	}
}

func fingerprint(item evidence.Item) string { return hex.EncodeToString(item.Fingerprint()) }

func ids(in []roster.ID) []uint32 {
	return each(in, func(id roster.ID) uint32 { return uint32(id) })
}

func hexes(in [][]byte) []client.Hex {
	return each(in, func(b []byte) client.Hex { return b })
}

// each never returns nil, which JSON would show as null instead of [].
func each[A, B any](in []A, convert func(A) B) []B {
	out := make([]B, len(in))
	for i, a := range in {
		out[i] = convert(a)
	}
	return out
}
