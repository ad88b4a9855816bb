package proof

import (
	"slices"

	"tallyfold.org/tallyfold/internal/count/evidence"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// mostGrowth bounds how many times longer evidence is than what a proof has of it, and so what reading a message can cost.
const mostGrowth = 4

// abridgement says what an excerpt has in common with the one before it in a proof. Copies of one
// mail start with the same key, and mostly end with the same body hash and names of fields.
type abridgement struct{ start, end int }

// abridgementBytes bounds its wire form.
const abridgementBytes = 4

// abridge compares the i'th report's excerpt with the one before.
func (p Proof) abridge(i int) (a abridgement) {
	if i == 0 {
		return a
	}
	whole := p.Reports[i].Evidence
	this, last := excerptOf(whole), excerptOf(p.Reports[i-1].Evidence)
	most := min(len(this), len(last), len(whole)*(mostGrowth-1)/mostGrowth)
	for a.start < most && this[a.start] == last[a.start] {
		a.start++
	}
	for a.start+a.end < most && this[len(this)-1-a.end] == last[len(last)-1-a.end] {
		a.end++
	}
	return a
}

func excerptOf(whole []byte) []byte { return whole[min(len(whole), evidence.SignedBytes):] }

// pack appends a report, without its item and without what is in common.
func (a abridgement) pack(b []byte, r evidence.Report) []byte {
	cut := excerptOf(r.Evidence)
	b = wire.AppendUint32(wire.AppendUint32(wire.AppendUint32(b, uint32(r.Holder)), uint32(a.start)), uint32(a.end))
	b = wire.AppendUint32(b, uint32(len(r.Evidence)-a.start-a.end))
	return append(append(b, r.Evidence[:len(r.Evidence)-len(cut)]...), cut[a.start:len(cut)-a.end]...)
}

// readAbridged is the inverse of pack, for the report that follows those of the proof.
func (p Proof) readAbridged(r *wire.Reader) (evidence.Report, error) {
	var last []byte
	if n := len(p.Reports); n > 0 {
		last = excerptOf(p.Reports[n-1].Evidence)
	}
	holder, start, end, own := r.Uint32(), uint64(r.Uint32()), uint64(r.Uint32()), r.Sized()
	if r.Err() != nil || len(own) < evidence.SignedBytes || start+end > uint64(min(len(last), (mostGrowth-1)*len(own))) {
		return evidence.Report{}, errMalformed
	}
	whole := slices.Concat(own[:evidence.SignedBytes], last[:start], excerptOf(own), last[len(last)-int(end):])
	return evidence.NewReport(p.Item, roster.ID(holder), whole)
}
