package plane

// This file has rows as links carry them. Nearly all of a peer's traffic is those, so it keeps them in that form, and reads one at a time.

import (
	"encoding/binary"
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
	p.bytes = append(binary.AppendUvarint(p.bytes, uint64(marks)<<1), name[:]...)
	p.n++
}

// addBody takes a report in its wire form.
func (p *packedRows) addBody(marks Marks, report []byte) {
	p.bytes = append(binary.AppendUvarint(p.bytes, uint64(marks)<<1|withBody), report...)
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

// namedBytes is what a row takes that is only named, if its marks fit in a byte. Nearly all rows are such.
const namedBytes = 1 + len(Name{})

func startsWithName(b []byte) bool { return len(b) >= namedBytes && b[0]&(0x80|withBody) == 0 }

// readPacked reads up to a full page. The result points into the input.
func readPacked(in *wire.Reader) packedRows {
	p := packedRows{bytes: in.Rest()}
	for rest := p.bytes; len(rest) > 0; p.n++ {
		if p.n < PageRows && startsWithName(rest) {
			rest = rest[namedBytes:]
			continue
		}
		row := wire.NewReader(rest)
		if row.Int()&withBody != 0 {
			evidence.SkipReport(row)
		} else {
			row.Bytes(len(Name{}))
		}
		if rest = row.Rest(); row.Err() != nil || p.n == PageRows {
			in.Fail()
			return packedRows{}
		}
	}
	return p
}

// appendTo works out no name of a report that is sent whole.
func (p packedRows) appendTo(rows []Row) []Row {
	all := slices.Grow(rows, p.n)[:len(rows)+p.n]
	for i, rest := len(rows), p.bytes; i < len(all); i++ {
		r := &all[i]
		if startsWithName(rest) {
			r.Marks, r.Name, r.Report, rest = Marks(rest[0]>>1), Name(rest[1:]), evidence.Report{}, rest[namedBytes:]
			continue
		}
		in := wire.NewReader(rest)
		first := in.Int()
		*r = Row{Marks: Marks(first>>1) & onWire}
		if first&withBody != 0 {
			r.Report = evidence.ReadReport(in)
		} else {
			in.Fill(r.Name[:])
		}
		rest = in.Rest()
	}
	return all
}

func (p packedRows) unpack() []Row { return p.appendTo(nil) }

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
