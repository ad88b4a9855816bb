package shelf

import (
	"bytes"
	"testing"

	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// FuzzRecords gives each file a record of any kind and body under a good checksum, and then any bytes.
func FuzzRecords(f *testing.F) {
	report := rulestest.New(7).Report(rulestest.Item(1), 1, 1)
	record, _ := appendEntry(nil, Entry{Report: report, Kept: true})
	f.Add(byte(keptKind), record[headerBytes:], record)
	f.Add(byte(rowsKind), appendBlock(nil, &shelf{file: file{serial: 1}}, 20, []savedRow{{1, 2, 3}})[headerBytes:], []byte{})
	f.Add(byte(summaryKind), []byte("\x01summary"), []byte{0})
	f.Fuzz(func(t *testing.T, k byte, body, rest []byte) {
		log := &rulestest.Log{}
		s := rulestest.Must(Open(store.New(log)))
		for _, sort := range []string{shelfFile, indexFile, labelsFile} {
			file := s.newFile(sort, 0)
			s.write(&file, append(beginRecord(nil, kind(k)), body[:min(len(body), MaxLabelBytes)]...))
			_ = log.AppendFile(file.name, rest)
		}
		s = rulestest.Must(Open(store.New(log)))
		for r := range s.Scan(0, 0) {
			if again, _ := appendEntry(nil, r.Entry); r.Note == nil && !bytes.Equal(again[headerBytes:], body) {
				t.Errorf("%x is read as an entry that is written %x", body, again)
			}
		}
		for p := range s.Crowded(1) {
			s.Read(p.Epoch, p.At)
		}
		at, _, _ := s.Append(0, Entry{Report: report, Kept: true})
		s.SetState([]byte("state"))
		s = rulestest.Must(Open(store.New(log)))
		if r, _ := s.Read(0, at); !r.Entry.Equal(report) || string(s.State()) != "state" {
			t.Error("what is added after it is lost")
		}
	})
}
