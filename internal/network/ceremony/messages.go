package ceremony

import (
	"encoding"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/drand/kyber/share/dkg"
	"github.com/drand/kyber/sign/schnorr"

	"tallyfold.org/tallyfold/internal/network/beacon"
)

// The bodies of the first four rounds, as JSON. The sender's index and the session
// come from the signed envelope, so no keeper can speak for another. The body of
// round Confirm is an encoded beacon.Group.
type (
	enrolment struct {
		Key   []byte `json:"key"`
		Proof []byte `json:"proof"`
	}
	dealing struct {
		Commitments [][]byte          `json:"commitments"`
		Shares      map[uint32][]byte `json:"shares"` // by keeper, encrypted
	}
	complaints struct {
		Dealers []uint32 `json:"dealers"`
	}
	justifications struct {
		Shares map[uint32][]byte `json:"shares"` // by the keeper who complained
	}
)

// decodeEach turns the round's bodies into the library's types. A malformed one
// counts as silence, alike for every keeper.
func decodeEach[Body, Bundle any](said [][]byte, convert func(index uint32, body Body) (Bundle, error)) []Bundle {
	var bundles []Bundle
	for index, data := range said {
		var body Body
		if json.Unmarshal(data, &body) != nil {
			continue
		}
		if bundle, err := convert(uint32(index), body); err == nil {
			bundles = append(bundles, bundle)
		}
	}
	return bundles
}

func (e enrolment) node(index uint32, challenge []byte) (dkg.Node, error) {
	key := g2{}.Point()
	if err := key.UnmarshalBinary(e.Key); err != nil {
		return dkg.Node{}, err
	}
	return dkg.Node{Index: index, Public: key}, schnorr.Verify(g2{}, key, challenge, e.Proof)
}

func newDealing(bundle *dkg.DealBundle) dealing {
	d := dealing{Shares: map[uint32][]byte{}}
	for _, commitment := range bundle.Public {
		d.Commitments = append(d.Commitments, marshal(commitment))
	}
	for _, deal := range bundle.Deals {
		d.Shares[deal.ShareIndex] = deal.EncryptedShare
	}
	return d
}

func (d dealing) bundle(index uint32, session []byte, keepers int) (*dkg.DealBundle, error) {
	if len(d.Commitments) != beacon.Threshold(keepers) {
		return nil, fmt.Errorf("a deal has %d commitments", len(d.Commitments))
	}
	bundle := &dkg.DealBundle{DealerIndex: index, SessionID: session}
	for _, data := range d.Commitments {
		commitment := g2{}.Point()
		if err := commitment.UnmarshalBinary(data); err != nil {
			return nil, err
		}
		bundle.Public = append(bundle.Public, commitment)
	}
	for _, keeper := range slices.Sorted(maps.Keys(d.Shares)) {
		bundle.Deals = append(bundle.Deals, dkg.Deal{ShareIndex: keeper, EncryptedShare: d.Shares[keeper]})
	}
	return bundle, nil
}

func newComplaints(bundle *dkg.ResponseBundle) (c complaints) {
	if bundle != nil {
		for _, response := range bundle.Responses {
			c.Dealers = append(c.Dealers, response.DealerIndex)
		}
	}
	return c
}

func (c complaints) bundle(index uint32, session []byte) *dkg.ResponseBundle {
	bundle := &dkg.ResponseBundle{ShareIndex: index, SessionID: session}
	for _, dealer := range c.Dealers {
		bundle.Responses = append(bundle.Responses, dkg.Response{DealerIndex: dealer, Status: dkg.Complaint})
	}
	return bundle
}

func newJustifications(bundle *dkg.JustificationBundle) justifications {
	j := justifications{Shares: map[uint32][]byte{}}
	if bundle != nil {
		for _, justification := range bundle.Justifications {
			j.Shares[justification.ShareIndex] = marshal(justification.Share)
		}
	}
	return j
}

func (j justifications) bundle(index uint32, session []byte) (*dkg.JustificationBundle, error) {
	bundle := &dkg.JustificationBundle{DealerIndex: index, SessionID: session}
	for _, keeper := range slices.Sorted(maps.Keys(j.Shares)) {
		share := g2{}.Scalar()
		if err := share.UnmarshalBinary(j.Shares[keeper]); err != nil {
			return nil, err
		}
		bundle.Justifications = append(bundle.Justifications, dkg.Justification{ShareIndex: keeper, Share: share})
	}
	return bundle, nil
}

func marshal(pointOrScalar encoding.BinaryMarshaler) []byte {
	data, err := pointOrScalar.MarshalBinary()
	if err != nil {
		panic(fmt.Sprintf("ceremony: points and scalars always encode, yet: %v", err))
	}
	return data
}
