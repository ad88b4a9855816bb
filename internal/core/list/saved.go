package list

// The notes of lapsed entries are in the member's log too. Otherwise a restart of most jurors would let anyone have a lapsed item listed again.

import (
	"encoding/binary"
	"slices"

	"tallyfold.org/tallyfold/internal/wire"
)

// LapsedNote is the kind of their records. See docs/links-and-log.md.
const LapsedNote = wire.Recount

const notesPerRecord = 1 << 13

// SaveLapsed logs, in the latest epoch's file, one block that has changed or whose file is the oldest that is kept.
// It is for the goroutine that writes. It holds no file back: a full disk must be able to drop them, and most other jurors have the same notes.
func (l *List) SaveLapsed(oldest, latest uint64, log func(wire.Message) bool) {
	i := slices.IndexFunc(l.lapsed.blocks, func(b block) bool { return b.file <= oldest })
	if i < 0 {
		return
	}
	b := &l.lapsed.blocks[i]
	for notes := range slices.Chunk(b.notes, notesPerRecord) {
		body, _ := binary.Append(nil, binary.BigEndian, slices.Concat([]uint64{l.lapsed.salt, b.first, b.last}, notes))
		if !log(wire.Message{Kind: LapsedNote, Period: wire.Period{Epoch: latest}, Body: body}) {
			return
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	b.file = latest
}

// ReplayLapsed takes a LapsedNote from the log, before any entry has lapsed. The first gives the salt.
func (l *List) ReplayLapsed(record wire.Message) {
	l.mu.Lock()
	defer l.mu.Unlock()
	m, words := l.lapsed, make([]uint64, max(3, len(record.Body)/8))
	if _, err := binary.Decode(record.Body, binary.BigEndian, words); err != nil {
		return
	}
	if salt := words[0]; len(m.blocks) == 0 || salt == m.salt {
		m.salt = salt
		m.merge(block{first: words[1], last: words[2], notes: words[3:]})
	}
}
