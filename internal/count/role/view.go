package role

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/maphash"
	"math"
	"time"

	"tallyfold.org/tallyfold/internal/clock"
	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/count/post"
	"tallyfold.org/tallyfold/internal/network/overlay"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// MaxAttempts bounds an item's committees in an epoch: its own, and its fallbacks. With liars
// silent up to 4 of a small network's 11 give no majority, and a settled one never draws again.
const MaxAttempts = 6

// Ticket is a holder's draw. Those with the lowest report first.
type Ticket uint32

// AllTickets is the cutoff at which every holder reports.
const AllTickets = Ticket(math.MaxUint32)

// Share returns the part of all holders whose tickets are no higher.
func (t Ticket) Share() float64 { return (float64(t) + 1) / (1 << 32) }

// Cutoff is the inverse of Share.
func Cutoff(share float64) Ticket { return Ticket(min(max(share*(1<<32)-1, 0), math.MaxUint32)) }

// View is one epoch as its beacon fixes it.
type View struct {
	*Kit
	Epoch  uint64
	Beacon []byte
	Layout *overlay.Layout
	// Router is nil if this peer is not on the epoch's roster.
	Router     *post.Router
	Rules      evidence.Rules
	Threshold  int
	BaseCutoff Ticket

	// seed is the beacon's, and placing the one that items' committees are drawn from.
	seed, placing [32]byte
	start         time.Time
	// calls is by a secret hash of the item, which takes a quarter of the memory.
	calls    callTable
	callSeed maphash.Seed
}

// NewView takes a beacon that has been checked.
func NewView(k *Kit, epoch uint64, beacon []byte, l *overlay.Layout, r *post.Router) *View {
	v := &View{
		Kit: k, Epoch: epoch, Beacon: beacon, Layout: l, Router: r, callSeed: maphash.MakeSeed(),
		Rules:     evidence.Rules{Genesis: k.Genesis, Network: k.Network, Rosters: k.Rosters, Epoch: epoch},
		Threshold: k.Genesis.Threshold(l.Roster.Len()), BaseCutoff: Cutoff(k.Genesis.BaseCutoff(l.Roster.Len())),
		start: k.Genesis.StartOf(epoch), seed: sha256.Sum256(append([]byte("tallyfold/v1/draw\x00"), beacon...)),
	}
	if v.placing = v.seed; k.Genesis.Settled(l.Roster.Len()) {
		v.placing = sha256.Sum256(append([]byte("tallyfold/v1/settled\x00"), l.Roster.Seed...))
	}
	return v
}

// Bequeaths says whether the next epoch may inherit a report with this evidence.
func (v *View) Bequeaths(proof []byte) bool {
	return v.placing != v.seed && !evidence.Date(proof).Before(v.start) && evidence.Date(proof).Before(v.start.Add(v.Genesis.Epoch))
}

// Sampled says whether some holders wait for a call before they report.
func (v *View) Sampled() bool { return v.BaseCutoff != AllTickets }

// Wide says whether reports start on several lanes. With several hops most lanes have a
// liar on them, and with a sample a holder uses a committee too seldom to learn which.
func (v *View) Wide() bool { return v.Sampled() && v.Layout.Hops() > 1 }

// Draw returns a number that nobody could know before the beacon. The purpose keeps draws apart.
func (v *View) Draw(purpose byte, number uint64, name string) uint64 {
	return draw(v.seed, purpose, number, name)
}

func draw(seed [32]byte, purpose byte, number uint64, name string) uint64 {
	b := append(append(make([]byte, 0, 112), seed[:]...), purpose)
	return evidence.Short(sha256.Sum256(append(binary.BigEndian.AppendUint64(b, number), name...)))
}

// Attempts returns how many committees an item has.
func (v *View) Attempts() int { return min(MaxAttempts, v.Layout.Counting()) }

// Committee returns an item's own committee for attempt 0, and a fallback for the others below Attempts.
// Each is drawn among all that are left, so that a run of weak committees is no worse than as many apart.
func (v *View) Committee(item evidence.Item, attempt int) int {
	n := v.Layout.Counting()
	own := int(draw(v.placing, 'c', 0, string(item)) % uint64(n))
	var taken [MaxAttempts]int // how far each is past its own, ascending
	past := 0
	for a := 1; a <= attempt; a++ {
		past = int(draw(v.placing, 'c', uint64(a), string(item)) % uint64(n-a))
		i := 0
		for ; i < a && taken[i] <= past; i++ {
			past++
		}
		copy(taken[i+1:], taken[i:a])
		taken[i] = past
	}
	return v.Layout.Counter((own + past) % n)
}

// Attempt is the inverse of Committee. It fails if the committee is not one of the item's.
func (v *View) Attempt(item evidence.Item, committee int) (int, bool) {
	for attempt := range v.Attempts() {
		if v.Committee(item, attempt) == committee {
			return attempt, true
		}
	}
	return 0, false
}

// Ticket returns a holder's ticket for the items whose own committee this is.
// The item is left out, so that liars cannot grind fakes until they may all report.
func (v *View) Ticket(committee int, holder roster.ID) Ticket {
	return Ticket(v.Draw('t', uint64(committee)<<32|uint64(holder), "") >> 32)
}

// Start returns when the epoch begins.
func (v *View) Start() time.Time { return v.start }

// Blind says whether evidence is older than the beacon, so that its recipient
// cannot have been picked for a ticket.
func (v *View) Blind(proof []byte) bool {
	return evidence.Date(proof).Before(v.Start().Add(-v.BeaconLead() - clock.Skew))
}

// Sign signs as this peer. It returns nil if the peer lacks the epoch's key.
func (v *View) Sign(d sig.Domain, body []byte) []byte {
	if key := v.KeyAt(v.Epoch); key != nil {
		return v.Network.Sign(key, d, body)
	}
	return nil
}

// Claim says that a peer of this epoch signed a body.
func (v *View) Claim(signer roster.ID, d sig.Domain, body, signature []byte) sig.Claim {
	key, ok := v.Layout.Roster.Key(signer)
	if !ok {
		signature = nil // The zero key has small order, so under ZIP-215 anyone can sign for it.
	}
	return sig.Claim{Key: key, Domain: d, Body: body, Signature: signature}
}

// Verify checks one Claim.
func (v *View) Verify(signer roster.ID, d sig.Domain, body, signature []byte) bool {
	c := v.Claim(signer, d, body, signature)
	return v.Network.Verify(c.Key, c.Domain, c.Body, c.Signature)
}
