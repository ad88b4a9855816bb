package shelf

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"tallyfold.org/tallyfold/internal/core/store"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// FuzzRecords gives each file a record of any kind and body under a good checksum, and then any bytes.
func FuzzRecords(f *testing.F) {
	report := rulestest.New(7).Report(rulestest.Item(1), 1, 1)
	record, _ := appendEntry(nil, Entry{Report: report, Kept: true})
	f.Add(byte(keptKind), record[headerBytes:], record)
	f.Add(byte(rowsKind), appendBlock(nil, &shelf{file: file{serial: 1}}, 20, []savedRow{{1, 2, 3}})[headerBytes:], []byte{})
	f.Add(byte(summaryKind), []byte("\x01summary"), []byte{0})
	f.Add(byte(carriedKind), binary.AppendUvarint(nil, 1<<63), []byte{})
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
		for _, c := range s.Crowded(1) {
			p, _ := s.Last(c)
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

// FuzzIndex gives a sound shelf an index with any block under a good checksum. A record that it leads to must be one of the shelf's.
func FuzzIndex(f *testing.F) {
	n := rulestest.New(7)
	var entries []Entry
	for i := range 4 {
		entries = append(entries, Entry{Report: n.Report(rulestest.Item(i%2), roster.ID(i), 1), Kept: i > 0})
	}
	filled := func() (*rulestest.Log, *Store) {
		log := &rulestest.Log{}
		s := rulestest.Must(Open(store.New(log)))
		for _, e := range entries {
			s.Append(1, e)
		}
		return log, s
	}
	_, s := filled()
	sh := s.shelf(1)
	f.Add(appendBlock(nil, sh, sh.end, sh.unsaved)[headerBytes:])
	f.Add(appendBlock(nil, sh, sh.unsaved[1].at, sh.unsaved[:1])[headerBytes:])
	f.Fuzz(func(t *testing.T, body []byte) {
		log, s := filled()
		file := s.newFile(indexFile, 0)
		s.write(&file, append(beginRecord(nil, rowsKind), body[:min(len(body), MaxLabelBytes)]...))
		s = rulestest.Must(Open(store.New(log)))
		places := s.Find(entries[1].Item, nil)
		for _, c := range s.Crowded(1) {
			p, _ := s.Last(c)
			places = append(places, p)
		}
		for _, p := range places {
			r, ok := s.Read(p.Epoch, p.At)
			if ok && !slices.ContainsFunc(entries, func(e Entry) bool { return e.Equal(r.Entry.Report) }) {
				t.Errorf("the index leads to %+v", r)
			}
		}
		if got := len(slices.Collect(s.Scan(1, 0))); got != len(entries) {
			t.Errorf("the shelf has %d entries of %d", got, len(entries))
		}
		at, _, _ := s.Append(1, entries[1])
		if !slices.ContainsFunc(s.Find(entries[1].Item, nil), func(p Place) bool { return p.At == at }) {
			t.Error("what is added after it is not found")
		}
	})
}
