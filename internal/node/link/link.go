// Package link keeps a mutually authenticated TLS 1.3 connection to each of a
// peer's neighbours. Anyone else can be only a guest: see guests.go.
//
// Between an Up and the next Down, a neighbour's frames arrive in the order in
// which they were sent, and none is missing: whatever would lose one resets the
// link. So does a cut of three seconds, and a new link follows within about a
// second of the way being open. The caller must then send again what matters.
//
// A neighbour can make us hold only so much memory, and take only its
// share of a Poll. A stranger can take nothing that a neighbour needs, short
// of flooding the machine. No method waits for the network.
//
// The mesh is driven by its caller's tick: frames are read, and links come up,
// are kept alive and are dialled again, only in Poll. A link has no goroutine, and a frame that
// arrives wakes nobody (journal/transport.md has the reason). A mesh is safe for concurrent use, but the order of
// events means most to a caller that polls and sends from one goroutine.
// docs/links-and-log.md gives the wire format.
package link

import (
	"errors"
	"io"
	"sync/atomic"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

const (
	// MaxFrameBytes is the size of the largest frame.
	MaxFrameBytes = 4 << 20
	// MaxQueuedBytes is how far a neighbour may fall behind before its link is reset.
	MaxQueuedBytes = 8 << 20

	// pollBudgetBytes is one link's share of one Poll. A frame costs
	// frameCostBytes more than its length, so that tiny ones are not free.
	pollBudgetBytes = 256 << 10
	frameCostBytes  = 256

	// maxWaiting caps the connections that have yet to knock. To oust a neighbour's,
	// a stranger must open so many between its connecting and its first packet.
	maxWaiting = 1024
	// pollDials is how many dials one Poll begins. A busy machine polls less often, and so shakes fewer hands.
	pollDials = 6
	// maxArrivals caps the handshakes that have ended and wait for a Poll. Others wait their turn.
	maxArrivals = 256
	// maxHandshakeBytes caps what is read in a handshake. An honest one needs under 1 KiB.
	maxHandshakeBytes = 8 << 10
)

const (
	// silenceTimeout ends a link on which nothing has come, and nothing gets through. Left alone, TCP would back off
	// for minutes, and miss the end of a partition. A new connection has no such past.
	silenceTimeout = 3 * time.Second
	// stallTimeout ends one whose other machine still acknowledges. That is slow and not cut off, and a handshake would make it slower.
	stallTimeout = 15 * time.Second
	// heartbeatEvery is about the longest for which we send nothing on a link that has no frames.
	heartbeatEvery = 1200 * time.Millisecond
	// afterFrame is that after a frame. It is over the longest time between a peer's own heartbeats, or each would be sent twice.
	afterFrame = 2800 * time.Millisecond
	// connectTimeout allows one repeated SYN, so that one goes out every second.
	connectTimeout = 1900 * time.Millisecond
	// handshakeTimeout is long because the other end may just be short of CPU,
	// and starting again would make that worse.
	handshakeTimeout = 15 * time.Second
	// handshakeGap bounds how often one neighbour can have us shake hands.
	handshakeGap = 100 * time.Millisecond
	// lookEvery is how often links are looked at for silence.
	lookEvery = 300 * time.Millisecond

	// The wait before a dial doubles with each failure. A link that lasts for
	// steadyAfter wipes the slate.
	minRedial   = 200 * time.Millisecond
	maxRedial   = 10 * time.Second
	steadyAfter = 2 * time.Second
	// deferRedial is the least for which the higher id leaves a silent link to the lower, who may be unable to dial it.
	deferRedial = 3 * time.Second
)

// Config is what a mesh starts from.
type Config struct {
	// Address is the host and port to listen on. If the host is one address,
	// outgoing connections come from it too. A follower has none: it only dials, as a guest.
	Address string
	// DialPorts, if set, has the first and the last port that outgoing links may come from.
	DialPorts []uint16
	// Network is the network's id. Peers of other networks are strangers.
	Network [32]byte
	// Files writes what [FetchFiles] reads. If it is nil, the mesh has no guests.
	Files func(io.Writer) error
	// Enrolled, if set, says whether a peer has or lately had a key. No stranger can keep such a peer from [Mesh.FetchFilesAsPeer].
	Enrolled func(roster.ID, sig.PublicKey) bool
	// SealAfter, if set, returns the seal of a roster version after the one given, or nil. Nobody can keep anyone from [Mesh.FetchSeal].
	SealAfter func(version uint64) []byte
	// Contacts, if set, writes what [Mesh.FetchContacts] reads.
	Contacts func(io.Writer) error
	// Offered, if set, reads what anyone sends with [OfferContact].
	Offered func(io.Reader)
	// Past, if set, returns the page that [Mesh.FetchPast] asks for.
	Past func(query []byte) ([]byte, error)
}

// A Neighbour is a peer that may have a link. It may use any of its keys, and
// is dialled at each of its addresses in turn.
type Neighbour struct {
	ID        roster.ID
	Keys      []sig.PublicKey
	Addresses []string
}

// Kind is the type of an Event.
type Kind int

// For each neighbour, events come as Up, any number of Frame, Down, and so on.
const (
	Up Kind = iota + 1
	Down
	Frame
)

// An Event is something that happened on a link.
type Event struct {
	Peer  roster.ID
	Kind  Kind
	Frame []byte // the receiver's until the next Poll
}

// Stats counts what has happened since Listen.
type Stats struct {
	Links, Followers           int // up now
	Dials, Handshakes          uint64
	BytesReceived, BytesSent   uint64 // of frames, without framing, TLS or TCP
	FramesReceived, FramesSent uint64
	// Drops counts the connections that were ended or refused, by reason.
	// Every reason is present.
	Drops map[string]uint64
}

// A reason says why a connection was dropped.
type reason int

const (
	errClosed     reason = iota // by the other end
	errSilent                   // for silenceTimeout
	errStranger                 // not a neighbour's key, or another network
	errHandshake                // no knock, not TLS 1.3, or given up halfway
	errBusy                     // it did not knock in time, or a later knock has the neighbour's turn
	errDuplicate                // the neighbour has another connection
	errMalformed                // a frame over MaxFrameBytes, or a TLS record that is bad or has no data
	errSlowReader               // over MaxQueuedBytes
	errReset                    // by our caller
	errProtocol                 // no version in common
	errGuestsFull               // there is no room for another guest
	reasons
)

func (r reason) Error() string {
	return [reasons]string{"closed", "silent", "stranger", "handshake", "busy", "duplicate", "malformed", "slow_reader", "reset", "protocol", "guests_full"}[r]
}

// dropCounts is shared with the goroutines that shake hands.
type dropCounts [reasons]atomic.Uint64

// count files err under its reason, or under otherwise if it has none.
func (d *dropCounts) count(err error, otherwise reason) {
	if why, ok := errors.AsType[reason](err); ok {
		otherwise = why
	}
	d[otherwise].Add(1)
}
