// Package clearing decides which keys are marked no more, and spreads the requests that make them so.
//
// Each member and authority signs one plea: all that it asks for now. A later edition replaces an earlier one,
// so nothing can be replayed, and a signer can fill only its own place. A key is cleared while more members
// than may lie ask for it, or a quorum of the authorities. So one honest signer always does.
//
// The package has no sockets, disks, clocks or goroutines. docs/formats.md gives its formats and limits.
package clearing

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/wire"
)

const (
	pleaDomain sig.Domain = "plea"
	// pleaFormat is a plea's first byte, on a link and on disk.
	pleaFormat = 1
	// datedFormat is that of an authority's with requests from earlier versions. Each is followed by its Under.
	datedFormat = 2

	// A member's plea has room for about eighty messages.
	memberKeys, memberBytes = 1024, 32 << 10
	// An authority's has so many times that.
	authorityShares = 8
	// MaxPleaBytes is the size of the largest plea.
	MaxPleaBytes = authorityShares * memberBytes
)

// Why a plea cannot be revised.
var (
	ErrFull     = errors.New("too much is asked for at once")
	ErrNotAsked = errors.New("there is nothing to undo")
)

// A Signer is an authority, or if that is zero, a member.
type Signer struct {
	Member    roster.ID
	Authority sig.PublicKey
}

// IsAuthority tells the two apart.
func (s Signer) IsAuthority() bool { return s.Authority != sig.PublicKey{} }

func (s Signer) String() string {
	if s.IsAuthority() {
		return "authority " + s.Authority.String()
	}
	return fmt.Sprint("member ", s.Member)
}

func (s Signer) compare(other Signer) int {
	return cmp.Or(bytes.Compare(s.Authority[:], other.Authority[:]), cmp.Compare(s.Member, other.Member))
}

func (s Signer) shares() int {
	if s.IsAuthority() {
		return authorityShares
	}
	return 1
}

func (s Signer) appendTo(b []byte) []byte {
	if s.IsAuthority() {
		return append(append(b, 1), s.Authority[:]...)
	}
	return wire.AppendPeer(append(b, 0), s.Member)
}

func readSigner(r *wire.Reader) (s Signer) {
	if kind := r.Byte(); kind == 0 {
		s.Member = r.Peer()
	} else if r.Fill(s.Authority[:]); kind != 1 || !s.IsAuthority() {
		r.Fail()
	}
	return s
}

// An Edition orders one signer's pleas.
type Edition struct {
	// Roster is the version that gives a member's key. It comes first, so a former key cannot outbid the present one.
	Roster uint64
	Serial uint64
	// Digest makes all nodes keep the same one of two pleas that a liar has numbered alike.
	Digest [16]byte
}

// After says whether e replaces the other. Any edition replaces the zero one.
func (e Edition) After(other Edition) bool {
	return cmp.Or(cmp.Compare(e.Roster, other.Roster), cmp.Compare(e.Serial, other.Serial), bytes.Compare(e.Digest[:], other.Digest[:])) > 0
}

// A Plea is all that one signer asks for. It never changes.
type Plea struct {
	Signer   Signer
	Key      sig.PublicKey
	Edition  Edition
	Requests []Request
	encoded  []byte
}

// Bytes returns what [Read] reads. The caller must not change them.
func (p *Plea) Bytes() []byte { return p.encoded }

// Standing returns the requests that have not expired. A nil plea has none.
func (p *Plea) Standing(now time.Time) []Request {
	if p == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(p.Requests), func(r Request) bool { return r.Until <= now.Unix() })
}

// Again returns the changes by which another signer asks for the same.
func (p *Plea) Again(now time.Time) (changes []Change) {
	for _, r := range p.Standing(now) {
		changes = append(changes, Change{Request: r})
	}
	return changes
}

// Later returns the plea that replaces the other. Either may be nil.
func Later(a, b *Plea) *Plea {
	if a == nil || b != nil && b.Edition.After(a.Edition) {
		return b
	}
	return a
}

// Read decodes a plea, and checks that the key in it has signed it. Whose key that is, is for [Voices.Check] to say.
func Read(net *sig.Network, encoded []byte) (*Plea, error) {
	if len(encoded) <= sig.SignatureSize || len(encoded) > MaxPleaBytes || encoded[0] != pleaFormat && encoded[0] != datedFormat {
		return nil, fmt.Errorf("these %d bytes are no plea of format %d or %d", len(encoded), pleaFormat, datedFormat)
	}
	body, signature := encoded[:len(encoded)-sig.SignatureSize], encoded[len(encoded)-sig.SignatureSize:]
	r, digest := wire.NewReader(body[1:]), sha256.Sum256(body)
	p := &Plea{Signer: readSigner(r), encoded: bytes.Clone(encoded)}
	r.Fill(p.Key[:])
	p.Edition = Edition{Roster: r.Uint64(), Serial: r.Uint64(), Digest: [16]byte(digest[:])}
	if r.Err() != nil || !net.Verify(p.Key, pleaDomain, body, signature) {
		return nil, errors.New("the plea's signature is false, or for another network")
	}
	for r.More() {
		request := readRequest(r)
		if encoded[0] == datedFormat {
			request.Under = r.Uint64()
		} else if p.Signer.IsAuthority() {
			request.Under = p.Edition.Roster
		}
		if err := cmp.Or(r.Err(), request.check()); err != nil {
			return nil, err
		}
		p.Requests = append(p.Requests, request)
	}
	if err := checkRoom(p.Signer, p.Requests, len(encoded)); err != nil {
		return nil, err
	}
	return p, nil
}

func checkRoom(s Signer, requests []Request, size int) error {
	keys := 0
	for _, r := range requests {
		keys += len(r.Keys)
	}
	if keys > s.shares()*memberKeys || size > s.shares()*memberBytes {
		return fmt.Errorf("%w: %d keys in %d bytes, where there is room for %d in %d; undo some requests, or let them expire",
			ErrFull, keys, size, s.shares()*memberKeys, s.shares()*memberBytes)
	}
	return nil
}

// An Author is a signer with its key, and a roster version that names that key.
type Author struct {
	Network *sig.Network
	Signer  Signer
	Key     *sig.PrivateKey
	Roster  uint64
}

// Revise returns the plea that follows last, which may be nil. It leaves out what has expired.
func (a Author) Revise(last *Plea, now time.Time, changes ...Change) (*Plea, error) {
	last = cmp.Or(last, &Plea{})
	requests, lone := last.Standing(now), loneKeys(last.Requests)
	for _, c := range changes {
		if err := c.checkRepeat(endedKeys(lone, requests), requests); err != nil {
			return nil, err
		}
		if len(c.Keys) == 1 && !c.Undo {
			lone = append(lone, c.Keys[0])
		}
		if a.Signer.IsAuthority() {
			c.Under = a.Roster
		}
		var err error
		if requests, err = c.applyTo(requests); err != nil {
			return nil, err
		}
	}
	for _, key := range endedKeys(lone, requests) {
		requests = append(requests, Request{Keys: []string{key}, Under: a.Roster}) // It has long expired.
	}
	// The clock puts it after editions that the signer has forgotten.
	return a.sign(Edition{Roster: max(a.Roster, last.Edition.Roster), Serial: a.serialAfter(last.Edition, now)}, requests)
}

func (a Author) serialAfter(last Edition, now time.Time) uint64 {
	if a.Roster > last.Roster { // Whoever had the former key may have used the highest number.
		return uint64(now.UnixMilli())
	}
	return max(uint64(now.UnixMilli()), last.Serial+1)
}

func (a Author) sign(e Edition, requests []Request) (*Plea, error) {
	key, format := a.Key.Public(), byte(pleaFormat)
	if a.Signer.IsAuthority() && slices.ContainsFunc(requests, func(r Request) bool { return r.Under != e.Roster }) {
		format = datedFormat
	}
	body := append(a.Signer.appendTo([]byte{format}), key[:]...)
	body = binary.AppendUvarint(binary.AppendUvarint(body, e.Roster), e.Serial)
	for _, r := range requests {
		if body = r.appendTo(body); format == datedFormat {
			body = binary.AppendUvarint(body, r.Under)
		}
	}
	if err := checkRoom(a.Signer, requests, len(body)+sig.SignatureSize); err != nil {
		return nil, err
	}
	return Read(a.Network, append(body, a.Network.Sign(a.Key, pleaDomain, body)...))
}
