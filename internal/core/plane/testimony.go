package plane

// This file is the formats of a tally's messages.

import (
	"encoding/binary"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// TestimonyDomain is that of a member's signature on its Testimony.
const TestimonyDomain sig.Domain = "testimony"

// Question is the body of a Question message.
type Question struct {
	Nonce uint64
	Item  evidence.Item
}

// Pack returns its wire form.
func (q Question) Pack() []byte { return q.Item.Pack(appendNumbers(nil, q.Nonce)) }

// ReadQuestion is the inverse of Pack. It leaves out the reports that the asker shows after that.
func ReadQuestion(body []byte) (Question, error) {
	q, _, err := ReadShown(body)
	return q, err
}

// ReadShown returns those too. They point into the input.
func ReadShown(body []byte) (Question, []evidence.Report, error) {
	in := wire.NewReader(body)
	q := readQuestion(in)
	shown := evidence.ReadHolders(in, q.Item)
	return q, shown, in.End()
}

func readQuestion(in *wire.Reader) Question { return Question{in.Uint64(), evidence.ReadItem(in)} }

// Testimony is what a member has of an item. It names the holders, so that a liar on the way cannot leave a report out unnoticed.
type Testimony struct {
	Statement
	Count int
	// Holders is ascending. It has them all, unless Count is over params.MaxAnswerReports.
	Holders []roster.ID
}

func (t Testimony) pack(b []byte) []byte {
	b = wire.AppendInt(wire.AppendInt(t.Statement.pack(b), t.Count), len(t.Holders))
	last := roster.ID(0)
	for _, id := range t.Holders {
		b, last = wire.AppendPeer(b, id-last), id
	}
	return b
}

func readTestimony(in *wire.Reader) *Testimony {
	t := &Testimony{Statement: readStatement(in), Count: in.Int()}
	holders := in.Int()
	if holders != min(t.Count, params.MaxAnswerReports) {
		in.Fail()
	}
	for last := roster.ID(0); len(t.Holders) < holders && in.Err() == nil; {
		step := in.Peer()
		if step == 0 && len(t.Holders) > 0 || last+step < last {
			in.Fail()
		}
		last += step
		t.Holders = append(t.Holders, last)
	}
	return t
}

// Answer is the body of an Answer message. It has a Testimony or reports. It repeats the
// question, which a liar on the path may have altered: a true answer to another question is no lie.
type Answer struct {
	Question
	Reports   []evidence.Report
	Testimony *Testimony
	// Signature is of the Testimony. CountSignature, if there is one, is of its count alone, for clients.
	Signature, CountSignature []byte
}

// Testified returns what a member signs of its answer to a question of some period.
func (a Answer) Testified(p wire.Period) []byte {
	b := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, p.Version), p.Epoch)
	return a.Testimony.pack(append(b, a.Question.Pack()...))
}

// Pack returns its wire form.
func (a Answer) Pack() []byte {
	b := appendFlag(a.Question.Pack(), a.Testimony != nil)
	if a.Testimony != nil {
		return append(append(a.Testimony.pack(b), a.Signature...), a.CountSignature...)
	}
	for _, r := range a.Reports {
		b = r.PackHolder(b)
	}
	return b
}

// ReadAnswer is the inverse of Pack. The result points into the input.
func ReadAnswer(body []byte) (Answer, error) {
	in := wire.NewReader(body)
	a := Answer{Question: readQuestion(in)}
	if !readFlag(in) {
		a.Reports = evidence.ReadHolders(in, a.Item)
		return a, in.Err()
	}
	a.Testimony, a.Signature = readTestimony(in), in.Bytes(sig.SignatureSize)
	if in.More() {
		a.CountSignature = in.Bytes(sig.SignatureSize)
	}
	return a, in.End()
}
