package shelf

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tallyfold.org/tallyfold/internal/core/store"
)

// Open opens the shelves of a disk that has been replayed. They share its marks and syncs.
func Open(disk *store.Disk) (*Store, error) {
	files := disk.Files()
	lengths, secret, damaged, err := files.OpenFiles()
	if err != nil {
		return nil, fmt.Errorf("opening the shelves: %w", err)
	}
	s := &Store{disk: disk, files: files, secret: sha256.Sum256(secret), serial: 1, damaged: damaged}
	var names []fileName
	for text := range lengths {
		if name, ok := parseName(text); ok { // Any other is not the store's.
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b fileName) int {
		return cmp.Or(cmp.Compare(a.serial, b.serial), strings.Compare(a.String(), b.String()))
	})
	for _, name := range names {
		s.adopt(name, lengths[name.String()])
	}
	bySerial := make(map[uint64]*shelf, len(s.shelves))
	for _, sh := range s.shelves {
		bySerial[sh.serial] = sh
	}
	s.loadLabels(bySerial)
	s.loadIndex(bySerial)
	if s.damaged {
		s.forgetSummaries()
	}
	return s, nil
}

func parseName(text string) (name fileName, ok bool) {
	parts := strings.Split(text, "-")
	if len(parts) != 3 || !slices.Contains([]string{shelfFile, indexFile, labelsFile}, parts[0]) {
		return name, false
	}
	name.sort = parts[0]
	name.epoch, _ = strconv.ParseUint(parts[1], 10, 64)
	name.serial, _ = strconv.ParseUint(parts[2], 10, 63)
	return name, name.String() == text
}

// reserve keeps a serial number that some record names from being given again. No store comes near the highest, which no file's name could follow.
func (s *Store) reserve(serial uint64) {
	if serial < 1<<62 {
		s.serial = max(s.serial, serial+1)
	}
}

// adopt takes the files in the order of their making.
func (s *Store) adopt(name fileName, length int64) {
	f := s.file(name)
	f.end = Offset(length)
	s.bytes += length
	s.serial = name.serial + 1
	switch i, found := s.search(name.epoch); {
	case name.sort == indexFile:
		s.saved.files = append(s.saved.files, &rowsFile{file: f})
	case name.sort == labelsFile:
		s.labels.files = append(s.labels.files, &f)
	case found: // A rewrite was cut short.
		s.remove(&f)
	default:
		s.shelves = slices.Insert(s.shelves, i, &shelf{file: f, epoch: name.epoch})
	}
}
