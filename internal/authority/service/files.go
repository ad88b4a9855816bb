package service

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"tallyfold.org/tallyfold/internal/authority/council"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/disk"
)

// These are in an authority's folder, beside what package home describes.
const (
	votesFile      = "votes.json"       // its votes on the version in the making
	witnessFile    = "witness"          // with .1 or .2; it shows that those are no copy
	attendanceFile = "attendance.json"  // when it last heard from each peer
	standingFile   = "standing.v1.json" // the latest word of each authority on which of its votes stand
	foundingFile   = "founding.roster"  // the draft of version 1
	resumeFile     = "resume"           // its operator's word, until the service has read it
	goneFile       = "gone"             // likewise, that the absent will not return
	recordsDir     = "records"          // who came and went in each version
	motionsDir     = "motions"          // the changes that its operator has voted for
	approvedDir    = "approved"         // the applicants that its operator has approved
)

type savedVotes struct {
	Version uint64        `json:"version"`
	Votes   council.Votes `json:"votes"`
	Witness witness       `json:"witness,omitzero"`
}

// load reads a file of the authority's own, and reports whether it exists.
func load(path string, into any) (bool, error) {
	data, err := disk.Read(path, math.MaxInt32)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err == nil {
		err = json.Unmarshal(data, into)
	}
	if err != nil {
		return false, fmt.Errorf("%s: %w", path, err)
	}
	return true, nil
}

func save(path string, value any) error { return disk.Write(path, encode(value), disk.Public) }

func encode(value any) []byte {
	data, _ := json.Marshal(value) // Strings, numbers and bytes always encode.
	return data
}

// Approve has the authority in dir vote for an applicant.
func Approve(dir string, applicant sig.PublicKey) error {
	return disk.Write(filepath.Join(dir, approvedDir, applicant.String()), nil, disk.Public)
}

func approved(dir string, applicant sig.PublicKey) bool {
	return exists(filepath.Join(dir, approvedDir, applicant.String()))
}

// spendApprovals forgets those of the members, so that one who is expelled needs another.
func (s *service) spendApprovals() (err error) {
	entries, _ := os.ReadDir(filepath.Join(s.Dir, approvedDir)) // There may be none.
	for _, entry := range entries {
		var key sig.PublicKey
		if key.UnmarshalText([]byte(entry.Name())) != nil {
			continue
		}
		if _, admitted := s.base.Find(key); admitted {
			err = errors.Join(err, os.Remove(filepath.Join(s.Dir, approvedDir, entry.Name())))
		}
	}
	return err
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
