package check

import (
	"crypto/ed25519"
	"encoding/hex"
	"math"
	"slices"
	"sync"
	"time"

	"tallyfold.org/tallyfold/internal/lab/history"
)

// story makes a history by hand. Its network has 100 peers, of which 80 to 99
// lie, so T is 4, an item must be listed at H = 4, and 95% is 76 peers. Epoch 1
// begins at t=0, an epoch lasts 10 s, hold is 2, and the watch ends at t=100.
// Times are in seconds, and there is one item.
type story struct {
	*history.Recorder
	header history.Header
	name   history.Item
	item   history.ItemID
}

var keys = sync.OnceValue(func() (keys []ed25519.PrivateKey) {
	for p := range 100 {
		keys = append(keys, ed25519.NewKeyFromSeed(hash(u32(p))))
	}
	return keys
})

func newStory(scheme string) *story {
	s := &story{name: history.Item{Scheme: scheme, Fingerprint: "00112233445566778899aabbccddeeff"}}
	s.header = history.Header{
		Nodes: 100, Liars: peers(80, 100), Epochs: 8, Popular: 0.05, Rare: 0.02, Network: [32]byte{1},
		Epoch: 10 * time.Second, Hold: 2, Retain: 3, CommitteeSize: 6, Links: 20, PlannedListings: 167,
	}
	for _, k := range keys() {
		s.header.Keys = append(s.header.Keys, [32]byte(k.Public().(ed25519.PublicKey)))
	}
	s.Recorder = history.NewRecorder(s.header)
	s.item = s.Item(scheme, s.name.Fingerprint)
	s.Watched(sec(100))
	for _, p := range peers(0, 80) {
		s.List(history.List{Answer: answer(p, 0, 0), Whole: true})
	}
	return s
}

// peers returns from to to-1.
func peers(from, to int) (list []int) {
	for p := from; p < to; p++ {
		list = append(list, p)
	}
	return list
}

func sec(s float64) Time { return Time(math.Round(s * 1e9)) }

func answer(peer int, sent, received float64) history.Answer {
	return history.Answer{Peer: peer, Sent: sec(sent), Received: sec(received), Code: 200, Epoch: uint64(sent/10) + 1}
}

func (s *story) deliver(t float64, to ...int) {
	s.Offer(history.Offer{At: sec(t), Item: s.item, To: to})
	for _, p := range to {
		s.accept(answer(p, t, t))
	}
}

func (s *story) accept(a history.Answer) {
	s.Post(history.Post{Answer: a, Accepted: []history.ItemID{s.item}})
}

func (s *story) refuse(t float64, peer, code int) {
	s.Post(history.Post{Answer: history.Answer{Peer: peer, Sent: sec(t), Received: sec(t), Code: code}, Others: []history.ItemID{s.item}})
}

func (s *story) entry(count int, countedIn uint64) []history.EntryID {
	return s.Entries([]history.Listed{{Fingerprint: s.name.Fingerprint, Scheme: s.name.Scheme, Count: count, CountedIn: countedIn}})
}

func (s *story) list(t float64, count int, countedIn uint64, at ...int) {
	for _, p := range at {
		s.List(history.List{Answer: answer(p, t, t), Entries: s.entry(count, countedIn)})
	}
}

// poll records answers with no changes.
func (s *story) poll(t float64, stale bool, at ...int) {
	for _, p := range at {
		a := answer(p, t, t)
		a.Stale = stale
		s.List(history.List{Answer: a})
	}
}

func (s *story) lookup(t float64, peer int, status string, count int, countedIn uint64) {
	s.Lookup(history.Lookup{Answer: answer(peer, t, t), Status: status, Entry: history.Entry{Item: s.item, Count: count, CountedIn: countedIn}})
}

func (s *story) fault(t float64, kind string, peers ...int) {
	s.Fault(history.Fault{Began: sec(t), Done: sec(t), Kind: kind, Peers: peers})
}

// cutOff parts some peers from all others.
func (s *story) cutOff(began, done float64, some ...int) {
	others := slices.DeleteFunc(peers(0, 100), func(p int) bool { return slices.Contains(some, p) })
	s.Fault(history.Fault{Began: sec(began), Done: sec(done), Kind: history.Partition, Sides: [][]int{some, others}})
}

func (s *story) attack(t float64, kind string, by ...int) {
	s.Attack(history.Attack{At: sec(t), Kind: kind, Item: s.name, By: by})
}

var committee = []int{1, 2, 3, 4, 80, 81, 82, 83, 84}

// saved is peer 0's report of epoch 1 at t=5, as the last of three leaves.
func (s *story) saved(signers ...int) history.Report {
	evidence, other := []byte("evidence"), hash([]byte("another report"))
	digest := reportDigest(0, s.name, evidence)
	left := hash([]byte{1}, hash([]byte{0, 'a'}), hash([]byte{0, 'b'}))
	root := hash([]byte{1}, left, hash([]byte{0}, u32(0), other, digest))
	b := history.ReportBody{
		State: "saved", ReportEpoch: 1, Evidence: evidence, Committee: committee, CommitteeIndex: 7,
		Inclusion: history.Inclusion{
			Digests: []string{hex.EncodeToString(other), hex.EncodeToString(digest)},
			Index:   2, Leaves: 3, Path: []string{hex.EncodeToString(left)}, Root: hex.EncodeToString(root),
		},
	}
	for _, p := range signers {
		b.Receipts = append(b.Receipts, history.Receipt{Member: p, Signature: sign(p, receiptMessage(s.header.Network, b))})
	}
	return history.Report{Answer: answer(0, 5, 5), Item: s.item, Body: b}
}

func sign(peer int, message []byte) string {
	return hex.EncodeToString(ed25519.Sign(keys()[peer], message))
}

// tally is peer 9's answer for epoch 1, in which the members all give one count.
func (s *story) tally(t float64, count int, members []int, holders ...int) history.Tally {
	b := history.TallyBody{TallyEpoch: 1, Count: count, Committee: committee, Holders: holders}
	for _, p := range members {
		signature := sign(p, tallyMessage(s.header.Network, b, count, s.name))
		b.Tallies = append(b.Tallies, history.SignedTally{Member: p, Count: count, Signature: signature})
	}
	a := answer(9, t, t)
	a.Stale = 2*len(members) <= len(committee)
	return history.Tally{Answer: a, Item: s.item, Body: b}
}

// audit delivers to peer 0, kills it, restarts some members and asks at time t.
func (s *story) audit(rep history.Report, restarted []int, t float64, holders ...int) {
	s.crash(restarted)
	s.Audit(history.Audit{Report: rep, Tallies: []history.Tally{s.tally(t, len(holders), committee, holders...)}})
}

// unanswered is an audit in which member 1 says nothing, and the others have no report.
func (s *story) unanswered(rep history.Report, restarted []int, t float64) {
	s.crash(restarted)
	s.Audit(history.Audit{Report: rep, Tallies: []history.Tally{s.tally(t, 0, committee[1:])}})
}

func (s *story) crash(restarted []int) {
	s.deliver(1, 0)
	s.fault(6, history.Kill, append([]int{0}, restarted...)...)
	s.fault(7, history.Restart, restarted...)
	s.poll(7.5, false, restarted...)
}
