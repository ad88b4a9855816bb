package change

import (
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// Offline returns the records of a version that is signed offline, and the digest that it must name. They follow from
// the two rosters alone. A network that has no records yet needs none: nobody has been invited or dropped.
func Offline(previous, r *roster.Roster) (records [][]byte, last [32]byte) {
	if previous.Records == [32]byte{} {
		return nil, last
	}
	var events []Event
	for _, id := range previous.IDs() {
		key, _ := previous.Key(id)
		if _, stays := r.Find(key); !stays {
			next, _ := r.Key(id) // It is zero if the peer has left.
			events = append(events, Event{Peer: key, Became: next})
		}
	}
	for _, id := range r.IDs() {
		key, _ := r.Key(id)
		if _, was := previous.Find(key); !was { // If it was dropped, it has used its right to return.
			events = append(events, Event{Peer: key, Returned: true})
		}
	}
	return record(r.Version, previous.Records, events)
}

// FinishOffline returns a draft of the version after previous as a roster that names its records.
func FinishOffline(previous *roster.Roster, d *roster.Draft) (*roster.Roster, error) {
	r, err := d.Roster()
	if err != nil {
		return nil, err
	}
	_, d.Records = Offline(previous, r)
	return d.Roster()
}

// ReviewOffline is [roster.Chain.Review], and also checks the records that r names.
func ReviewOffline(chain *roster.Chain, r *roster.Roster, epoch uint64) error {
	if err := chain.Review(r, epoch); err != nil {
		return err
	}
	if r.IDs()[0] >= chain.Latest().NextID {
		return fmt.Errorf("roster %d replaces every member, so nobody could hand the saved reports on; admit the new ones first, and drop the old in the next version", r.Version)
	}
	if _, last := Offline(chain.Latest(), r); r.Records != last {
		return fmt.Errorf("roster %d names other records than those of its changes; draft it again", r.Version)
	}
	return checkNewKeys(chain.Latest(), r, chain.Signers(r.Version).Schemes)
}

// checkNewKeys refuses a change of key where claims are sampled. Only the old key can draw for them around the change, and it may be lost.
func checkNewKeys(previous, r *roster.Roster, schemes []string) error {
	if previous.Sizes.RatePPM == roster.Million || !slices.Contains(schemes, evidence.Claim.String()) {
		return nil
	}
	for _, id := range previous.IDs() {
		had, _ := previous.Key(id)
		if has, stays := r.Key(id); stays && has != had {
			return fmt.Errorf("roster %d gives peer %d a new key, and its sampled claims could go uncounted; have it --leave, and --join with the new card", r.Version, id)
		}
	}
	return nil
}
