package post

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// Flow is all that one origin sends down one lane. It has only one way to any
// peer, and each hop checks the one before. So either a flow is really its
// origin's, or there is a liar on it and nothing is lost by closing it.
type Flow struct {
	Origin roster.ID
	Lane   int
	// Direct is set if it comes straight from its origin, past the peers on the lane. They cannot have it closed.
	Direct bool
}

const (
	// flowBytesPerSecond is many times what the largest honest relay sends down a lane.
	flowBytesPerSecond = 1 << 20
	// linkBytesPerSecond bounds the parcels put on one link, which would be reset if it could not carry them.
	// It is under half of what a link reads, since two seconds' allowance can be spent back to back.
	linkBytesPerSecond = 1152 << 10
	// trickleBytesPerSecond is what each flow may still put on a full link: enough for votes, shares and a first proof.
	trickleBytesPerSecond = 2 << 10
	// echoBytesPerSecond bounds the replies that others can draw down one lane, and leastEchoBytes is what each flow may draw after that.
	echoBytesPerSecond, leastEchoBytes = flowBytesPerSecond / 4, 512
	// maxToAllBytes bounds a parcel that is copied to every member. It has room for a share or a question.
	maxToAllBytes = 512
)

// WrappingBytes bounds all of a parcel but its message. It is passed on as it came, so padding would escape the flow's allowance.
const WrappingBytes = 64

// Address is where in a committee a parcel ends.
type Address struct {
	committee int
	to        uint32
}

const (
	toLane = iota
	toAll
	toSeat
)

// ToLane is the member of a committee that serves the parcel's lane.
func ToLane(committee int) Address { return Address{committee, toLane} }

// ToAll is every member of a committee.
func ToAll(committee int) Address { return Address{committee, toAll} }

// ToPeer is the peer in a place.
func ToPeer(p overlay.Place) Address { return Address{p.Committee, toSeat + uint32(p.Seat)} }

// Delivery is a message that has come to the end of its lane.
type Delivery struct {
	Flow    Flow
	Message []byte
}

// Links is what a Router needs of an Office.
type Links interface {
	Send(to roster.ID, message []byte, h Haste)
	Heard(roster.ID) bool
	Now() time.Duration
}

// Router moves parcels along the lanes of one layout, for a peer that is in it.
type Router struct {
	*overlay.Layout
	Self roster.ID
	Home overlay.Place
	// Mates are the other members of this peer's committee.
	Mates []roster.ID

	office    Links
	closed    map[Flow]bool
	meter     Meter[Flow]
	carried   Meter[roster.ID]
	trickled  Meter[Flow]
	echoed    Meter[int] // by lane
	echoedTo  Meter[Flow]
	delivered []Delivery
}

// NewRouter returns nil if the peer is not in the layout.
func NewRouter(o Links, l *overlay.Layout, self roster.ID) *Router {
	home, ok := l.Place(self)
	if !ok {
		return nil
	}
	return &Router{
		Layout: l, Self: self, Home: home, Mates: slices.Delete(l.Members(home.Committee), home.Seat, home.Seat+1),
		office: o, closed: map[Flow]bool{}, meter: Meter[Flow]{PerSecond: flowBytesPerSecond},
		carried: Meter[roster.ID]{PerSecond: linkBytesPerSecond}, trickled: Meter[Flow]{PerSecond: trickleBytesPerSecond},
		echoed: Meter[int]{PerSecond: echoBytesPerSecond}, echoedTo: Meter[Flow]{PerSecond: leastEchoBytes},
	}
}

// IsMate says whether a peer is another member of this peer's committee.
func (r *Router) IsMate(id roster.ID) bool {
	p, ok := r.Place(id)
	return ok && id != r.Self && p.Committee == r.Home.Committee
}

// Tell sends a message to every mate.
func (r *Router) Tell(k wire.Kind, h Haste) {
	message := wire.Encode(k)
	for _, mate := range r.Mates {
		r.office.Send(mate, message, h)
	}
}

// Send starts a message down each of the lanes.
func (r *Router) Send(to Address, k wire.Kind, h Haste, lanes ...int) {
	p := r.wrap(to, k, h)
	for _, lane := range lanes {
		p.Lane = uint32(lane)
		r.start(p, h)
	}
}

func (r *Router) wrap(to Address, k wire.Kind, h Haste) *wire.Parcel {
	return &wire.Parcel{
		RosterVersion: r.Roster.Version, Origin: uint32(r.Self),
		Committee: uint32(to.committee), To: to.to, Haste: uint32(slices.Index(hastes, h)), Message: wire.Encode(k),
	}
}

func (r *Router) start(p *wire.Parcel, h Haste) {
	message := wire.Encode(&wire.Message_Parcel{Parcel: p})
	if first := r.At(r.Home.Committee, int(p.Lane)); first != r.Self {
		r.office.Send(first, message, h)
	} else {
		r.pass(p, message)
	}
}

// Reply sends a message back to a flow's origin, the way that it came.
func (r *Router) Reply(f Flow, k wire.Kind, h Haste) {
	if origin, ok := r.Place(f.Origin); ok && f.Direct {
		r.SendDirect(ToPeer(origin), k, h, f.Lane)
	} else if ok {
		r.Send(ToPeer(origin), k, h, f.Lane)
	}
}

// Affords charges for a reply whose length a flow's origin chose, and returns how many of its bytes may go.
// Replies spend this peer's own flow, which also has its votes and reports to carry.
func (r *Router) Affords(f Flow, bytes int) int {
	const mostAtOnce = echoBytesPerSecond / 8
	if bytes = min(bytes, mostAtOnce); r.echoed.Allow(r.office.Now(), f.Lane, bytes+2*WrappingBytes) {
		return bytes
	}
	if bytes = min(bytes, leastEchoBytes/2); r.echoedTo.Allow(r.office.Now(), f, bytes+2*WrappingBytes) {
		return bytes
	}
	return 0
}

// Admit returns a parcel's flow, and whether it came the right way and within its allowance.
func (r *Router) Admit(from roster.ID, p *wire.Parcel) (Flow, bool) {
	f := Flow{Origin: roster.ID(p.Origin), Lane: int(p.Lane)}
	origin, ok := r.Place(f.Origin)
	if !ok || p.Lane >= uint32(r.Lanes()) || p.Committee >= uint32(r.Committees()) || r.closed[f] {
		return f, false
	}
	previous := r.At(r.Home.Committee, f.Lane)
	switch {
	case previous != r.Self:
		ok = int(p.Committee) == r.Home.Committee && (p.To == toAll || p.To == toSeat+uint32(r.Home.Seat))
	case origin.Committee == r.Home.Committee:
		previous = f.Origin
	default:
		previous = r.At(r.Before(origin.Committee, r.Home.Committee), f.Lane)
	}
	return f, ok && from == previous && r.meter.Allow(r.office.Now(), f, len(p.Message)+WrappingBytes)
}

// Carry takes an admitted parcel one step further.
func (r *Router) Carry(p *wire.Parcel, encoded []byte) {
	if r.At(r.Home.Committee, int(p.Lane)) == r.Self {
		r.pass(p, encoded)
	} else {
		r.deliver(p)
	}
}

// pass is what the member that serves the parcel's lane does with it.
func (r *Router) pass(p *wire.Parcel, encoded []byte) {
	home := r.Home.Committee
	switch seat := int(p.To) - toSeat; {
	case int(p.Committee) != home:
		r.forward(r.At(r.Toward(home, int(p.Committee)), int(p.Lane)), p, encoded)
	case p.To == toAll && len(encoded) <= maxToAllBytes:
		for _, mate := range r.Mates {
			r.forward(mate, p, encoded)
		}
		r.deliver(p)
	case p.To == toLane || seat == r.Home.Seat:
		r.deliver(p)
	case seat >= 0 && seat < r.Size(home):
		r.forward(r.At(home, seat), p, encoded)
	}
}

// forward puts a parcel on a link, or drops it if there is no room.
func (r *Router) forward(to roster.ID, p *wire.Parcel, encoded []byte) {
	h, size := hastes[min(p.Haste, uint32(len(hastes)-1))], len(encoded)
	if r.carried.Allow(r.office.Now(), to, size) ||
		size <= trickleBytesPerSecond && r.trickled.Allow(r.office.Now(), Flow{Origin: roster.ID(p.Origin), Lane: int(p.Lane)}, size) {
		r.office.Send(to, encoded, h)
	}
}

func (r *Router) deliver(p *wire.Parcel) {
	r.delivered = append(r.delivered, Delivery{Flow{Origin: roster.ID(p.Origin), Lane: int(p.Lane)}, p.Message})
}

// Drain hands over the messages that have ended here, this peer's own included.
func (r *Router) Drain(take func(Delivery)) {
	for i := 0; i < len(r.delivered); i++ { // take may add to them.
		take(r.delivered[i])
	}
	clear(r.delivered)
	r.delivered = r.delivered[:0]
}

// Close refuses a flow from now on: it carried what no honest peer sends.
func (r *Router) Close(f Flow) { r.closed[f] = true }

// Closed says whether a flow is refused.
func (r *Router) Closed(f Flow) bool { return r.closed[f] }

// Open says whether the first step of a lane toward a committee is answering.
func (r *Router) Open(committee, lane int) bool {
	first := r.At(r.Home.Committee, lane)
	if first == r.Self {
		first = r.At(r.Toward(r.Home.Committee, committee), lane)
	}
	return first == r.Self || r.office.Heard(first)
}

// Width returns on how many lanes a message must go to have at most the given
// chance of meeting a liar on all. Of lanes of three hops, four in five have one.
func (r *Router) Width(loss float64) int {
	const honest = 2.0 / 3
	blocked := 1 - math.Pow(honest, float64(r.Hops()+1))
	return min(r.Lanes(), int(math.Ceil(math.Log(loss)/math.Log(blocked))))
}

// Pick returns up to n open lanes toward a committee: this peer's own first, as
// it has one peer fewer on it, and the rest at random, so liars cannot know them.
func (r *Router) Pick(random *rand.Rand, committee, n int) []int {
	lanes := random.Perm(r.Lanes())
	own := slices.Index(lanes, r.Home.Seat)
	lanes[0], lanes[own] = lanes[own], lanes[0]
	picked := lanes[:0]
	for _, lane := range lanes {
		if len(picked) < n && r.Open(committee, lane) {
			picked = append(picked, lane)
		}
	}
	return picked
}
