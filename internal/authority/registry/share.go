package registry

import (
	"fmt"

	"tallyfold.org/tallyfold/internal/authority/agree"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// share is what has come of one authority's invitations.
type share struct {
	giver    sig.PublicKey
	admitted int // in all
	present  int // of those, on the roster
	// seats is the most that have been present at once, less those who have gone for good. A dropped peer may return to a
	// free one, whatever the roster's size. So a giver gains nothing by having its peers dropped while it invites others.
	seats int
}

// invitee is a peer that an invitation admitted, and that is on the roster or may return.
type invitee struct {
	*share
	away bool
}

// count keeps the shares up with an event.
func (r *Registry) count(e change.Event) {
	peer, invited := r.invitees[e.Peer]
	if invited && !peer.away {
		peer.present--
	}
	delete(r.invitees, e.Peer)
	switch {
	case e.Admitted != nil:
		s := r.share(e.Admitted.Giver)
		r.shares[s.giver] = s
		s.admitted++
		r.seat(e.Peer, s)
	case !invited:
	case e.Dropped != "":
		r.invitees[e.Peer] = invitee{peer.share, true}
	case e.Returned:
		r.seat(e.Peer, peer.share)
	case e.Became != sig.PublicKey{}:
		r.seat(e.Became, peer.share)
	case !peer.away:
		peer.seats--
	}
}

func (r *Registry) seat(key sig.PublicKey, s *share) {
	r.invitees[key] = invitee{share: s}
	s.present++
	s.seats = max(s.seats, s.present)
}

func (r *Registry) share(giver sig.PublicKey) *share {
	if s := r.shares[giver]; s != nil {
		return s
	}
	return &share{giver: giver}
}

// Admitted returns how many peers an authority's invitations have let in.
func (r *Registry) Admitted(giver sig.PublicKey) int { return r.share(giver).admitted }

// shareOf returns the share that a request would add to, or nil.
func (r *Registry) shareOf(c change.Change) *share {
	switch c.Kind {
	case change.Join:
		return r.share(c.Pass.Giver)
	case change.Return:
		return r.invitees[c.Key].share
	}
	return nil
}

// CheckSeat reports why a dropped peer has no seat to return to.
func (r *Registry) CheckSeat(key sig.PublicKey) error {
	return r.checkRoom(change.Change{Kind: change.Return, Key: key}, 0)
}

// checkRoom reports why a request cannot be granted after so many others that add to the same share.
func (r *Registry) checkRoom(c change.Change, others int) error {
	s, more := r.shareOf(c), others+1
	switch liars := agree.Tolerated(len(r.base.Policy.Authorities)); {
	case s == nil:
	case c.Kind == change.Join && s.admitted+more > r.quota:
		return fmt.Errorf("authority %.16s has used up its %d invitations", s.giver, r.quota)
	case c.Kind == change.Return && s.present+more <= s.seats:
	case r.UnderAThird && 3*liars*(s.present+more) >= r.base.Roster.Len()+more:
		return fmt.Errorf("authority %.16s has invited its share of the roster; try again when that has grown, or ask another authority for an invitation", s.giver)
	}
	return nil
}
