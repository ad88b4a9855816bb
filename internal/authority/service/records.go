package service

// A version's record says who came and went in it, and how. Records outlast their rosters:
// they tell which invitations are spent, and who may return.

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"

	"tallyfold.org/tallyfold/internal/authority/agree"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/registry"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// maxRecordSize has room for all the changes that a version can make, with the longest addresses.
const maxRecordSize = 512 * (change.MaxChanges + change.MaxAbsent)

func recordPath(dir string, version uint64) string {
	return filepath.Join(dir, recordsDir, fmt.Sprintf("%d.json", version))
}

func (s *service) readRecords() (err error) {
	latest := s.Roster(0)
	for version := uint64(2); latest != nil && version <= latest.Version+1; version++ {
		var events []registry.Event
		if s.recorded[version], err = load(recordPath(s.Dir, version), &events); err != nil {
			return err
		}
		s.registry.Record(version, events)
	}
	return nil
}

// keepOutcome records the changes that made r, if these are they. Either may be nil.
func (s *service) keepOutcome(r *roster.Roster, outcome *change.Outcome) error {
	if r == nil || outcome == nil || outcome.Draft.ListDigest() != r.ListDigest() {
		return nil
	}
	return s.keepRecord(r.Version, registry.Events(outcome.Changes))
}

func (s *service) keepRecord(version uint64, events []registry.Event) error {
	if s.recorded[version] {
		return nil
	}
	if err := save(recordPath(s.Dir, version), events); err != nil {
		return err
	}
	s.recorded[version] = true
	delete(s.witnesses, version)
	s.registry.Record(version, events)
	return nil
}

func (s *service) giveRecord(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	early := s.base == nil || s.base.Roster.Version < versionIn(r)
	s.mu.Unlock()
	var record json.RawMessage
	switch found, err := load(recordPath(s.Dir, versionIn(r)), &record); {
	case err != nil, early && !found:
		http.Error(w, "the record cannot be read yet", http.StatusServiceUnavailable)
	case !found:
		http.NotFound(w, r)
	default:
		w.Write(record)
	}
}

// fetchRecords asks for the records of the versions that were made without this authority.
// After each new version it asks again for those still missing, which the other may have got since.
func (v *visitor) fetchRecords(ctx context.Context, theirLatest uint64) error {
	latest := v.Roster(0)
	if latest == nil || v.asked >= min(latest.Version, theirLatest) {
		return nil
	}
	upTo := min(latest.Version, theirLatest)
	for version := uint64(2); version <= upTo; version++ {
		if !v.awaits(version) {
			continue
		}
		record, err := v.client.Get(ctx, fmt.Sprint(recordsPath, version), maxRecordSize)
		if err == nil {
			err = v.witness(version, record)
		}
		if err != nil && !errors.Is(err, remote.ErrNotFound) { // A version that was signed offline has none.
			return err
		}
	}
	v.asked = upTo
	return nil
}

// awaits says whether a version's record is missing, and the other authority has not given its own.
func (v *visitor) awaits(version uint64) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	_, given := v.witnesses[version][v.other.Key]
	return !v.recorded[version] && !given
}

// witness keeps a record once more of the authorities have given the same one than can be lying.
func (v *visitor) witness(version uint64, record []byte) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	digest, authorities, alike := sha256.Sum256(record), v.Policy().Authorities, 0
	for _, key := range authorities {
		if key == v.other.Key || v.witnesses[version][key] == digest {
			alike++
		}
	}
	if alike <= agree.Tolerated(len(authorities)) {
		if v.witnesses[version] == nil {
			v.witnesses[version] = map[sig.PublicKey][32]byte{}
		}
		v.witnesses[version][v.other.Key] = digest
		return nil
	}
	var events []registry.Event
	if err := json.Unmarshal(record, &events); err != nil {
		return err
	}
	return v.keepRecord(version, events)
}
