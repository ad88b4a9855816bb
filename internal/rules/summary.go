package rules

// This file is how a head vouches for listings that have expired. See docs/heads.md, "Past listings".

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// A Summary is a part of the past: the notes of one update, or some earlier summaries.
type Summary struct {
	// TimeMS is its update's time, or later than that of every summary which it names.
	TimeMS int64
	// First says that its head had no parent. Whatever was listed before then, it does not lead to.
	First   bool
	Earlier []Ref
	Notes   []Note
}

// A Ref names a summary.
type Ref struct {
	TimeMS int64
	Digest [32]byte
}

// A Note is what is kept of an entry.
type Note struct {
	// Name is its item, after ReportedMark if it was only reported. The summaries of protocols 6 and 7 have only the Hash of that.
	Name      evidence.Item
	Hash      uint64
	CountedIn uint64
	Count     int
}

// ReportedMark begins the name under which a listing that is only reported is noted. No item begins with it, as it is no scheme.
const ReportedMark = "\x00"

// NoteHash returns the hash of an item, or of such a name.
func NoteHash(name evidence.Item) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}

// SummaryOf returns that of an update with entries.
func SummaryOf(p Proposal, bars Bars) Summary {
	s := Summary{TimeMS: p.Time.UnixMilli(), Notes: make([]Note, len(p.Entries))}
	for i, e := range p.Listed() {
		if bars.Reported(e) {
			e.Item = ReportedMark + e.Item
		}
		s.Notes[i] = Note{e.Item, NoteHash(e.Item), e.CountedIn, e.Count}
	}
	return s
}

// Unnamed returns an update's summary as protocols 6 and 7 made it.
func (s Summary) Unnamed() Summary {
	s.Notes = slices.Clone(s.Notes)
	for i := range s.Notes {
		s.Notes[i].Name = ""
	}
	return s
}

// The byte after a summary's time says which of these it is.
const (
	plainSummary byte = iota
	firstSummary
	namedSummary
)

// strides keep the way from a head to a note short. A head's past also has the last summary of an earlier minute, and of an earlier hour.
var strides = [...]time.Duration{time.Minute, time.Hour}

// Sum returns the past of a head that adds some updates' summaries to its parent's past, and the further summaries which that takes.
// The head's time matters only if it has no parent.
func Sum(parent, updates []Ref, at time.Time) (past []Ref, made []Summary) {
	if len(parent) > 0 && len(updates) == 0 {
		return parent, nil
	}
	join := func(s Summary) Ref {
		for _, r := range s.Earlier {
			s.TimeMS = max(s.TimeMS, r.TimeMS+1)
		}
		made = append(made, s)
		return s.Ref()
	}
	updates = slices.SortedFunc(slices.Values(updates), Ref.Compare)
	for len(parent)+len(updates) > MaxNames {
		updates = append(updates[MaxNames/2:], join(Summary{Earlier: updates[:MaxNames/2]}))
	}
	top := Summary{Earlier: slices.Concat(parent, updates)}
	if len(parent) == 0 {
		top.First, top.TimeMS = true, at.UnixMilli()
	}
	past = []Ref{join(top)}
	for _, stride := range strides {
		begun := past[0].TimeMS - past[0].TimeMS%stride.Milliseconds()
		if i := slices.IndexFunc(parent, func(r Ref) bool { return r.TimeMS < begun }); i >= 0 {
			past = append(past, parent[i])
		}
	}
	return slices.Compact(past), made
}

// Compare orders summaries by time. Each comes after all that it leads to.
func (r Ref) Compare(other Ref) int {
	return cmp.Or(cmp.Compare(r.TimeMS, other.TimeMS), bytes.Compare(r.Digest[:], other.Digest[:]))
}

// Pack appends the name.
func (r Ref) Pack(b []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(r.TimeMS)), r.Digest[:]...)
}

func packRefs(b []byte, refs []Ref) []byte {
	b = wire.AppendInt(b, len(refs))
	for _, r := range refs {
		b = r.Pack(b)
	}
	return b
}

func readRefs(in *wire.Reader, most int) (refs []Ref) {
	count := in.Int()
	if count > most {
		in.Fail()
	}
	for ; count > 0 && in.Err() == nil; count-- {
		r := Ref{TimeMS: int64(in.Uint64())}
		in.Fill(r.Digest[:])
		refs = append(refs, r)
	}
	return refs
}

// Pack returns the summary as it is hashed, stored and sent.
func (s Summary) Pack() []byte {
	form := plainSummary
	if s.First {
		form = firstSummary
	} else if len(s.Notes) > 0 && s.Notes[0].Name != "" {
		form = namedSummary
	}
	b := append(binary.AppendUvarint(make([]byte, 0, 16+38*len(s.Earlier)+40*len(s.Notes)), uint64(s.TimeMS)), form)
	b = packRefs(b, s.Earlier)
	for _, n := range s.Notes {
		if form == namedSummary {
			b = wire.AppendSized(b, []byte(n.Name))
		} else {
			b = binary.BigEndian.AppendUint64(b, n.Hash)
		}
		b = wire.AppendInt(binary.AppendUvarint(b, n.CountedIn), n.Count)
	}
	return b
}

// ReadSummary is the inverse of Pack.
func ReadSummary(packed []byte) (Summary, error) {
	in := wire.NewReader(packed)
	at, form := in.Uint64(), in.Byte()
	s := Summary{TimeMS: int64(at), First: form == firstSummary, Earlier: readRefs(in, MaxNames)}
	for in.More() && len(s.Notes) < MaxEntries {
		s.Notes = append(s.Notes, readNote(in, form))
	}
	misdated := slices.ContainsFunc(s.Earlier, func(r Ref) bool { return r.TimeMS >= s.TimeMS })
	if misdated || form > namedSummary || form == namedSummary && s.Notes == nil {
		in.Fail()
	}
	return s, in.End()
}

func readNote(in *wire.Reader, form byte) (n Note) {
	if form == namedSummary {
		n.Name = evidence.Item(in.Sized())
		n.Hash = NoteHash(n.Name)
		if size := len(strings.TrimPrefix(string(n.Name), ReportedMark)) - 1; size < evidence.MinFingerprintBytes || size > evidence.MaxFingerprintBytes {
			in.Fail()
		}
	} else {
		var hash [8]byte
		in.Fill(hash[:])
		n.Hash = binary.BigEndian.Uint64(hash[:])
	}
	n.CountedIn, n.Count = in.Uint64(), in.Int()
	return n
}

// Ref returns the summary's name.
func (s Summary) Ref() Ref { return RefOf(s.Pack()) }

// RefOf is Ref for one that is packed. Malformed bytes get a name that no summary has.
func RefOf(packed []byte) (r Ref) {
	hash := sha256.New()
	hash.Write([]byte("tallyfold/v6/summary\x00"))
	hash.Write(packed)
	hash.Sum(r.Digest[:0])
	r.TimeMS = int64(wire.NewReader(packed).Uint64())
	return r
}
