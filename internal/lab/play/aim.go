package play

import (
	"encoding/hex"

	"tallyfold.org/tallyfold/internal/lab/liar"
	"tallyfold.org/tallyfold/internal/lab/trace"
)

// aimed returns a deliver line with its fingerprint changed, if the line asks for
// that. The history shows an ordinary delivery, of the fingerprint that was found.
func (p *player) aimed(line trace.Line) trace.Line {
	if !line.Aimed {
		return line
	}
	if p.aim == nil {
		p.aim = liar.Aim(p.Founded.Genesis, p.Founded.Roster)
	}
	fingerprint, _ := hex.DecodeString(line.Deliver) // The trace's reader has checked it.
	fingerprint, err := p.aim(p.schemeOf(line.Scheme), fingerprint)
	if err != nil {
		p.fail(err)
		return line
	}
	line.Deliver = hex.EncodeToString(fingerprint)
	return line
}
