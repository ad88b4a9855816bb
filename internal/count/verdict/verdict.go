// Package verdict lists an item when a majority of its committee signs a tally
// at or above the threshold.
//
// It assumes that no committee has a lying majority. With a third lying, about
// one committee in twenty has: it can list anything, and keep anything off.
package verdict

import (
	"errors"
	"math"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/list"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/count/tally"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/wire"
)

// Domain is that of an author's signature on an edition's digest.
const Domain sig.Domain = "edition"

// Vote is a member's signed tally.
type Vote struct {
	Member    roster.ID
	Count     int
	Signature []byte
}

// Verdict is a majority of votes on an item, in the order of members. It says the lowest of their counts.
type Verdict struct {
	Item  evidence.Item
	Votes []Vote
}

// Pack appends the verdict's wire form. An edition's body is a run of them.
func (v Verdict) Pack(b []byte) []byte {
	b = wire.AppendUint32(v.Item.Pack(b), uint32(len(v.Votes)))
	for _, vote := range v.Votes {
		b = append(wire.AppendUint32(wire.AppendUint32(b, uint32(vote.Member)), uint32(vote.Count)), vote.Signature...)
	}
	return b
}

// Unpack reads a run of verdicts.
func Unpack(b []byte) (verdicts []Verdict, err error) {
	for r := wire.NewReader(b); r.More(); {
		var v Verdict
		if v.Item, err = evidence.ReadItem(r); err != nil {
			return nil, err
		}
		for range max(1, r.Uint32()) {
			vote := Vote{roster.ID(r.Uint32()), int(r.Uint32()), r.Bytes(sig.SignatureSize)}
			if n := len(v.Votes); r.Err() != nil || n > 0 && vote.Member <= v.Votes[n-1].Member {
				return nil, errors.New("malformed verdict")
			}
			v.Votes = append(v.Votes, vote)
		}
		verdicts = append(verdicts, v)
	}
	return verdicts, nil
}

// estimate scales a count of sampled reports up to one of holders.
func estimate(v *role.View, reports int) int {
	return int(min(math.Round(float64(reports)/v.BaseCutoff.Share()), float64(v.Layout.Roster.Len())))
}

// news says whether so many reports would list an item, or raise its count enough to matter.
func news(v *role.View, item evidence.Item, reports int) bool {
	count := estimate(v, reports)
	listed, _ := v.List.LookupSince(item, v.Epoch-1)
	return count >= v.Threshold && 5*count > 6*listed.Count
}

func (vd Verdict) entry(v *role.View) list.Entry {
	least := slices.MinFunc(vd.Votes, func(a, b Vote) int { return a.Count - b.Count })
	return list.Entry{Item: vd.Item, Count: estimate(v, least.Count), CountedIn: v.Epoch}
}

func (vd Verdict) claims(v *role.View) []sig.Claim {
	claims := make([]sig.Claim, len(vd.Votes))
	for i, vote := range vd.Votes {
		claims[i] = v.Claim(vote.Member, tally.Domain, tally.Body(v.Epoch, vd.Item, vote.Count), vote.Signature)
	}
	return claims
}

// quorate checks everything but the signatures.
func (vd Verdict) quorate(v *role.View) bool {
	committee := v.Committee(vd.Item, 0)
	stranger := slices.ContainsFunc(vd.Votes, func(vote Vote) bool {
		place, ok := v.Layout.Place(vote.Member)
		return !ok || place.Committee != committee
	})
	return !stranger && len(vd.Votes) >= v.Layout.Majority(committee) && vd.entry(v).Count >= v.Threshold
}

// turnEvery is how long each member has to publish its committee's verdicts.
const turnEvery = time.Second
