package ceremony

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/drand/kyber"
	"github.com/drand/kyber/share"
	"github.com/drand/kyber/share/dkg"
	"github.com/drand/kyber/sign/schnorr"

	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// ErrNotKeeper says that the ceremony needs none of the given keys.
var ErrNotKeeper = errors.New("this peer is not one of the new keepers")

// Keeper is one keeper's side of a ceremony. Its secrets live only in memory, so
// one that stops midway is absent from then on.
type Keeper struct {
	transcript *Transcript
	index      int
	key        *sig.PrivateKey
	secret     kyber.Scalar // decrypts this ceremony's deals

	body      []byte // what it says in the open round
	session   []byte
	generator *dkg.DistKeyGenerator
	result    *dkg.Result
	share     beacon.KeyShare
}

// Attend joins a ceremony that has just opened, as the keeper who holds one of
// keys. From here on only the Keeper may advance t.
func Attend(t *Transcript, keys []*sig.PrivateKey) (*Keeper, error) {
	for index := range t.Keepers() {
		for _, key := range keys {
			if key.Public() == t.keyOf(index) {
				k := &Keeper{transcript: t, index: index, key: key}
				return k, k.enrol()
			}
		}
	}
	return nil, ErrNotKeeper
}

// Index returns the keeper's place in the draft's Keepers.
func (k *Keeper) Index() int { return k.index }

// Message returns what the keeper says in the open round.
func (k *Keeper) Message() []byte {
	t := k.transcript
	return append(t.net.Sign(k.key, messageDomain, t.bind(k.index, k.body)), k.body...)
}

// Share returns the keeper's share once round Confirm is open. It must be on disk
// before that round's message, which promises as much, goes out.
func (k *Keeper) Share() beacon.KeyShare { return k.share }

// Hear ends the open round with its minutes, and works out the next message.
func (k *Keeper) Hear(minutes []byte) error {
	t, round := k.transcript, k.transcript.round
	if err := t.Advance(minutes); err != nil {
		return err
	}
	// The library assumes that the others heard what this keeper said. Going on
	// unheard could mean revealing shares of a deal, or confirming a lone key.
	if round != Confirm && !bytes.Equal(t.said[k.index], k.body) {
		return fmt.Errorf("round %v closed without this keeper's message, so it gets no share", round)
	}
	switch round {
	case Enrol:
		return k.deal()
	case Deal:
		return k.complain()
	case Complain:
		return k.justify()
	case Justify:
		return k.confirm()
	}
	group, _, err := t.Outcome()
	if err == nil && group.Digest() != k.share.Group {
		return errors.New("the other keepers confirmed a different key, so this one has no share")
	}
	return err
}

func (k *Keeper) enrol() error {
	k.secret = g2{}.Scalar().Pick(g2{}.RandomStream())
	// The library finds keepers by their keys, so nobody may enrol another's.
	proof, err := schnorr.Sign(g2{}, k.secret, k.transcript.bind(k.index, nil))
	k.session = bytes.Clone(k.transcript.head[:])
	k.body = encode(enrolment{Key: marshal(g2{}.Point().Mul(k.secret, nil)), Proof: proof})
	return err
}

func (k *Keeper) deal() (err error) {
	opening := Transcript{head: [32]byte(k.session)}
	nodes := decodeEach(k.transcript.said, func(index uint32, e enrolment) (dkg.Node, error) {
		return e.node(index, opening.bind(int(index), nil))
	})
	k.generator, err = dkg.NewDistKeyHandler(&dkg.Config{
		Suite: g2{}, Auth: schnorr.NewScheme(g2{}), Nonce: k.session,
		Longterm: k.secret, NewNodes: nodes,
		// A majority of all keepers, not of those present, or absences would help liars.
		Threshold: beacon.Threshold(k.transcript.Keepers()),
	})
	if err != nil {
		return err
	}
	bundle, err := k.generator.Deals()
	if err != nil {
		return err
	}
	k.body = encode(newDealing(bundle))
	return nil
}

func (k *Keeper) complain() error {
	bundle, err := k.generator.ProcessDeals(decodeEach(k.transcript.said, func(index uint32, d dealing) (*dkg.DealBundle, error) {
		return d.bundle(index, k.session, k.transcript.Keepers())
	}))
	k.body = encode(newComplaints(bundle))
	return err
}

func (k *Keeper) justify() error {
	result, bundle, err := k.generator.ProcessResponses(decodeEach(k.transcript.said, func(index uint32, c complaints) (*dkg.ResponseBundle, error) {
		return c.bundle(index, k.session), nil
	}))
	k.result, k.body = result, encode(newJustifications(bundle))
	return err
}

func (k *Keeper) confirm() (err error) {
	if k.result == nil { // Somebody complained.
		k.result, err = k.generator.ProcessJustifications(decodeEach(k.transcript.said, func(index uint32, j justifications) (*dkg.JustificationBundle, error) {
			return j.bundle(index, k.session)
		}))
		if err != nil {
			return err
		}
	}
	// A majority of the keepers includes an honest one, whose deal keeps the sum secret.
	keepers := k.transcript.Keepers()
	if dealers := len(k.result.QUAL); dealers < beacon.Threshold(keepers) {
		return fmt.Errorf("only %d of %d keepers dealt soundly", dealers, keepers)
	}
	public := share.NewPubPoly(g2{}, nil, k.result.Key.Commits)
	k.body = marshal(public.Commit())
	for index := range keepers {
		k.body = append(k.body, marshal(public.Eval(index).V)...)
	}
	group, err := beacon.DecodeGroup(k.body)
	k.share = beacon.KeyShare{Group: group.Digest(), Index: k.index, Secret: [32]byte(marshal(k.result.Key.Share.V))}
	if err == nil && !k.share.Fits(group) {
		return errors.New("this keeper's share does not fit the key that was made")
	}
	return err
}
