package clearing

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	// maxOffers may wait on one link: the voices of several roster versions. Further ones are dropped.
	maxOffers = 4 * maxVoices
	// tickOffers of each link's are looked at in a tick, and pleas of so many shares in all are asked for.
	tickOffers, tickShares = 64, 32
	// rest is for how long a neighbour is asked for nothing, after it has given less than it offered.
	rest = 10 * time.Second
	// maxDebt bounds the wait for the common allowance.
	maxDebt = 30 * time.Second
)

// New editions are taken at ownBytesPerSecond, of which each voice has its own part that nobody else can spend; and beyond that, at the commonPace.
const ownBytesPerSecond = 16 << 10

var commonPace = pace{perSecond: 32 << 10, burst: 2 << 20}

// intake keeps liars who change their pleas without end from making a node fetch without end.
type intake struct {
	own      map[Signer]allowance
	common   allowance
	searches map[Signer]*search
	// room is the shares that this tick may still ask for.
	room int
}

func ownPace(v *Voices, s Signer) pace {
	return pace{perSecond: max(1, ownBytesPerSecond/len(v.heard)) * s.shares(), burst: 4 * memberBytes * s.shares()}
}

func (in *intake) forget(now time.Duration) {
	maps.DeleteFunc(in.own, func(_ Signer, a allowance) bool { return a.whole(now) })
	maps.DeleteFunc(in.searches, func(_ Signer, s *search) bool { return now > s.waitsFrom+rest })
}

func (in *intake) chargeCommon(now time.Duration, plea []byte) {
	in.common = min(in.common.after(now, commonPace, plea), allowance(now+commonPace.timeFor(commonPace.burst)+maxDebt))
}

// source is a link as one that we take pleas from.
type source struct {
	greeted, answered, gaveFormer bool
	says                          byte // of its wholeness
	// pieces is the start of the plea that it is giving.
	pieces     []byte
	awaitsMore bool
	// has is what it says that it has on disk, of each signer that is heard.
	has    map[Signer]Edition
	offers map[Signer]offer
	// queue has the signers of those offers that are not awaited, and awaited the edition that each of the others must have.
	queue   []Signer
	awaited map[Signer]Edition
	// owed counts the offers that the node must have before it is level with this link.
	owed      int
	restUntil time.Duration
}

type offer struct {
	latest Edition
	// owed is zero, or the edition that the link had while the node was away.
	owed Edition
}

// set replaces an offer, or with the zero one, removes it.
func (s *source) set(signer Signer, o offer) {
	if s.offers[signer].owed != (Edition{}) {
		s.owed--
	}
	if o.owed != (Edition{}) {
		s.owed++
	}
	if s.offers[signer] = o; o == (offer{}) {
		delete(s.offers, signer)
	}
}

func (s *source) oweAll() {
	for signer, o := range s.offers {
		s.set(signer, offer{o.latest, o.latest})
	}
}

func (x *Exchange) takeOffers(s *source, r *wire.Reader) error {
	if !s.greeted {
		return errUncalledFor
	}
	missed := s.says != whole || x.cutOff // Until it is whole, what it offers may be old.
	s.says = r.Byte()
	if !s.answered {
		s.answered, s.offers, s.awaited, s.has = true, map[Signer]offer{}, map[Signer]Edition{}, map[Signer]Edition{}
	}
	voices := x.book.Voices()
	for r.More() {
		signer, edition := readOffer(r)
		o, waits := s.offers[signer]
		if r.Err() != nil || !waits && len(s.offers) == maxOffers {
			return errors.Join(r.Err(), errors.New("the offers of pleas are malformed, or too many"))
		}
		if voices.Hears(signer) {
			s.has[signer] = edition
		}
		if !edition.After(o.latest) || !edition.After(x.book.edition(signer)) {
			continue
		}
		if o.latest = edition; missed {
			o.owed = edition
		}
		if s.set(signer, o); !waits {
			s.queue = append(s.queue, signer)
		}
	}
	return nil
}

// fetch asks a link for some of what it has offered, once it has given all that it was last asked for. So a silent liar is asked only once.
func (x *Exchange) fetch(now time.Duration, id roster.ID, s *source, send func([]byte)) {
	if s.awaitsMore {
		s.awaitsMore = false
		send([]byte{0, more})
	}
	voices, free := x.book.Voices(), len(s.awaited) == 0 && now >= s.restUntil
	frame := []byte{0, wanting}
	for range min(len(s.queue), tickOffers) {
		signer := s.queue[0]
		o, have, heard := s.offers[signer], x.book.edition(signer), voices.Hears(signer)
		s.queue = s.queue[1:]
		if !o.latest.After(have) || !heard && o.latest.Roster < voices.latest() {
			s.set(signer, offer{})
			continue
		}
		early := o.latest.Roster > voices.latest()
		if !o.owed.After(have) || !heard && !early { // The next version may yet make it an authority.
			o.owed = Edition{}
			s.set(signer, o)
		}
		if free && heard && !early && o.latest.After(x.book.fetched(signer).Edition) && len(s.awaited) < maxWants && x.mayAsk(now, id, voices, signer, o) {
			s.awaited[signer], frame = o.latest, signer.appendTo(frame)
		} else {
			s.queue = append(s.queue, signer)
		}
	}
	if len(frame) > 2 {
		send(frame)
	}
}

// mayAsk says whether a plea is to be asked for now, and if so notes that it is.
func (x *Exchange) mayAsk(now time.Duration, id roster.ID, voices *Voices, signer Signer, o offer) bool {
	in := &x.intake
	catchingUp := x.behind && !x.cutOff && now < x.halfSince+hearAll && o.owed != Edition{}
	paid := catchingUp || in.own[signer].open(now, ownPace(voices, signer)) || in.common.open(now, commonPace)
	search := in.search(now, signer)
	if !paid || in.room <= 0 || !search.isDue(now, x.prefers(id)) {
		return false
	}
	in.room -= signer.shares()
	search.noteAsked(now)
	return true
}

func (x *Exchange) takePiece(now time.Duration, s *source, r *wire.Reader) error {
	signer, part := readSigner(r), r.Rest()
	if _, awaited := s.awaited[signer]; r.Err() != nil || !awaited || len(s.pieces)+len(part) > MaxPleaBytes {
		return errUncalledFor
	}
	s.pieces, s.awaitsMore = append(s.pieces, part...), true
	for signer := range s.awaited {
		if search := x.intake.searches[signer]; search != nil && x.Follows {
			search.notePiece(now)
		}
	}
	return nil
}

func (x *Exchange) takePlea(now time.Duration, s *source, r *wire.Reader) error {
	signer := readSigner(r)
	offered, awaited := s.awaited[signer]
	if r.Err() != nil || !awaited {
		return errUncalledFor
	}
	// Frames come in order, so this is no older than any offer that has come meanwhile.
	delete(s.awaited, signer)
	o := s.offers[signer]
	s.set(signer, offer{})
	err := x.put(now, signer, offered, append(s.pieces, r.Rest()...))
	if s.pieces = nil; err != nil {
		s.restUntil = now + rest
	} else if got := x.book.fetched(signer).Edition; o.owed != (Edition{}) && got.After(x.book.edition(signer)) { // It is owed until it is saved.
		s.set(signer, offer{got, got})
		s.queue = append(s.queue, signer)
	}
	return err
}

func (x *Exchange) put(now time.Duration, signer Signer, offered Edition, encoded []byte) error {
	in := &x.intake
	if have := x.book.fetched(signer); bytes.Equal(have.encoded, encoded) && !offered.After(have.Edition) {
		in.chargeCommon(now, encoded)
		return nil
	}
	p, err := Read(x.network, encoded)
	if err != nil {
		return err
	}
	if p.Signer != signer || offered.After(p.Edition) {
		return fmt.Errorf("the plea of %v is not the one that was offered", signer)
	}
	if err = x.book.take(now, p); errors.Is(err, ErrReplaced) {
		in.chargeCommon(now, encoded)
		return nil
	} else if err != nil {
		return err
	}
	delete(in.searches, signer)
	if own := ownPace(x.book.Voices(), signer); in.own[signer].open(now, own) {
		in.own[signer] = in.own[signer].after(now, own, encoded)
	} else {
		in.chargeCommon(now, encoded)
	}
	return nil
}
