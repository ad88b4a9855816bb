//go:build !streams

package liar

import (
	"encoding/binary"
	"slices"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// sayPage tampers with a page of the counting window. A liar that vouches says that it has lost nothing, and has nothing.
// Others leave out what they bury or drop. One that frames adds its stamps of those items, in other holders' names and with other dates.
func (l *Liar) sayPage(to roster.ID, m *wire.Message) bool {
	const pageForm, lostNothing, mostForged = 1, 1, 16
	in := wire.NewReader(m.Body)
	if in.Byte() != pageForm {
		return true
	}
	body := []byte{pageForm, in.Byte()}
	copyThree := func() {
		for range 3 {
			body = binary.AppendUvarint(body, in.Uint64())
		}
	}
	if copyThree(); l.Does(trace.Vouch) {
		body[1], m.Body = lostNothing, body
		return true
	}
	for in.More() {
		copyThree()
		reports, _ := evidence.Unpack(in.Sized()) // Its core packed them.
		reports = slices.DeleteFunc(reports, func(r evidence.Report) bool { return l.plan.buried[r.Item] || l.Does(trace.Drop) })
		body = wire.AppendSized(body, evidence.PackAll(reports))
	}
	var forged []evidence.Report
	for _, item := range l.plan.frames[max(0, len(l.plan.frames)-mostForged):] {
		if stamp := l.stamps[item]; stamp != nil {
			redated := append(binary.BigEndian.AppendUint64(nil, uint64(l.now.Wall.UnixMilli()))[1:], stamp[7:]...)
			forged = append(forged, evidence.Report{Item: item, Holder: to, Evidence: stamp}, evidence.Report{Item: item, Holder: l.self, Evidence: redated})
		}
	}
	m.Body = wire.AppendSized(append(body, 0, 0, 0), evidence.PackAll(forged))
	return true
}
