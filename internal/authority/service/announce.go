package service

// An authority that has moved may have no other to tell: it is alone, or they have moved too. So it tells some members,
// of whom the rest ask once their check-ins fail, and it learns from them where the others are.

import (
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/authority/remote"
	peerlink "tallyfold.org/tallyfold/internal/node/link"
)

const (
	// toldAtOnce members are drawn anew each time, so liars and absent ones cost only time.
	toldAtOnce = 8
	// announceEvery is the most epochs between two times.
	announceEvery = 16
)

// announce goes on until ctx is done, since an authority cannot tell who still has an old address.
func (s *service) announce(ctx context.Context) {
	own, _ := json.Marshal(s.contact) // Strings and numbers always encode.
	epoch := s.Genesis.Epoch
	for wait := time.Duration(0); remote.Sleep(ctx, wait); wait = min(wait+epoch/4, announceEvery*epoch) {
		latest := s.Roster(0)
		if latest == nil {
			continue
		}
		var calls sync.WaitGroup
		for _, i := range rand.Perm(latest.Len())[:min(toldAtOnce, latest.Len())] {
			member, _ := latest.Member(latest.IDs()[i])
			calls.Go(func() { s.tell(ctx, member.Address, own) })
		}
		calls.Wait()
	}
}

func (s *service) tell(ctx context.Context, address string, own []byte) {
	ctx, cancel := context.WithTimeout(ctx, remote.Timeout)
	defer cancel()
	err := peerlink.OfferContact(ctx, address, own, func(from io.Reader) error {
		contacts, err := remote.ReadContacts(from)
		if err != nil {
			return err
		}
		return s.Directory.Learn(s.Roster(0), contacts...)
	})
	if err != nil {
		s.log.Debug("could not exchange contacts with a member", "address", address, "error", err)
	}
}
