package plane

// This file has rows as links carry them. Nearly all of a peer's traffic is those, so it keeps them in that form, and reads one at a time.

import (
	"slices"

	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// Row is a report as a page or Bodies has it. If Report has no item, only its name was sent.
type Row struct {
	Marks  Marks
	Name   Name
	Report evidence.Report
}

// HasBody says whether the report itself was sent.
func (r Row) HasBody() bool { return r.Report.Item != "" }

// packedRows is n well-formed rows.
type packedRows struct {
	bytes []byte
	n     int
}

// withBody is the bit of a row's first number that says that its report follows. The others are its marks.
const withBody = 1

func (p *packedRows) addName(marks Marks, name Name) {
	p.bytes = append(appendNumbers(p.bytes, uint64(marks)<<1), name[:]...)
	p.n++
}

// addBody takes a report in its wire form.
func (p *packedRows) addBody(marks Marks, report []byte) {
	p.bytes = append(appendNumbers(p.bytes, uint64(marks)<<1|withBody), report...)
	p.n++
}

func packRows(rows []Row) packedRows {
	var room [evidence.MaxReportBytes]byte
	size := 0
	for _, r := range rows {
		size += 2 + len(r.Name) + len(r.Report.Item) + len(r.Report.Evidence)
	}
	p := packedRows{bytes: make([]byte, 0, size)}
	for _, r := range rows {
		if r.HasBody() {
			p.addBody(r.Marks, r.Report.Pack(room[:0]))
		} else {
			p.addName(r.Marks, r.Name)
		}
	}
	return p
}

// readPacked reads up to a full page. The result points into the input.
func readPacked(in *wire.Reader) packedRows {
	p := packedRows{bytes: in.Rest()}
	rows := wire.NewReader(p.bytes)
	for ; rows.More() && p.n < PageRows; p.n++ {
		if rows.Int()&withBody != 0 {
			evidence.SkipReport(rows)
		} else {
			rows.Bytes(len(Name{}))
		}
	}
	if rows.End() != nil {
		in.Fail()
		return packedRows{}
	}
	return p
}

// all works out no name of a report that is sent whole.
func (p packedRows) all(yield func(Row) bool) {
	for in := wire.NewReader(p.bytes); in.More(); {
		first := in.Int()
		row := Row{Marks: Marks(first>>1) & onWire}
		if first&withBody != 0 {
			row.Report = evidence.ReadReport(in)
		} else {
			in.Fill(row.Name[:])
		}
		if !yield(row) {
			return
		}
	}
}

func (p packedRows) unpack() []Row { return slices.AppendSeq(slices.Grow([]Row(nil), p.n), p.all) }

// PackedPage is a PageBody whose rows are not in Rows.
type PackedPage struct {
	PageBody
	rows packedRows
}

// Size is the credit that the page takes.
func (p PackedPage) Size() int { return pageCredit + p.rows.n }

// Pack returns its wire form.
func (p PackedPage) Pack() []byte {
	b := appendNumbers(make([]byte, 0, 32+len(p.rows.bytes)), p.Nonce, p.Number, uint64(p.Lane))
	return append(p.To.pack(b), p.rows.bytes...)
}

// ReadPackedPage is the inverse of Pack. The rows point into the input.
func ReadPackedPage(body []byte) (PackedPage, error) {
	in := wire.NewReader(body)
	p := PackedPage{PageBody{Nonce: in.Uint64(), Number: in.Uint64(), Lane: Lane(in.Int()), To: readCursor(in)}, readPacked(in)}
	if p.Lane >= Lanes {
		in.Fail()
	}
	return p, in.End()
}
