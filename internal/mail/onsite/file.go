package onsite

// This file keeps the reports on disk: one in JSON on each line, of which a later replaces an earlier.

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"tallyfold.org/tallyfold/internal/node/disk"
)

// ReportsFile is where a node's folder keeps them, and CountsFile where its data folder keeps the counts.
const ReportsFile, CountsFile = "reports.v1", "counts.v1"

const maxReportsBytes = 1 << 30

// ErrUnsaved is among the errors of a failed disk.
var ErrUnsaved = errors.New("saving the site's reports")

type reportFile struct {
	path  string
	lines int
	// unsure says that it may end in a line that was never confirmed, or in part of one. It must be replaced before it grows.
	unsure bool
}

// read leaves out a last line that is damaged. A crash cut its write short, so it was not confirmed.
func (f *reportFile) read() (reports []*Report, err error) {
	text, err := disk.Read(f.path, maxReportsBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for line := range bytes.Lines(text) {
		if f.unsure {
			return nil, fmt.Errorf("%s: line %d is damaged; mend or remove it", f.path, f.lines)
		}
		f.lines++
		r := new(Report)
		if f.unsure = json.Unmarshal(line, r) != nil || !bytes.HasSuffix(line, []byte("\n")); !f.unsure {
			reports = append(reports, r)
		}
	}
	return reports, err
}

func encode(reports []*Report) []byte {
	var text bytes.Buffer
	for _, r := range reports {
		_ = json.NewEncoder(&text).Encode(r) // Strings and a time of today always encode.
	}
	return text.Bytes()
}

func (f *reportFile) replace(reports []*Report) error {
	return f.wrote(len(reports), disk.Write(f.path, encode(reports), disk.Secret))
}

func (f *reportFile) append(reports []*Report) error {
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND, 0)
	if err == nil {
		_, err = file.Write(encode(reports))
		err = errors.Join(err, file.Sync(), file.Close())
	}
	return f.wrote(f.lines+len(reports), err)
}

func (f *reportFile) wrote(lines int, err error) error {
	f.lines, f.unsure = lines, err != nil
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnsaved, err)
	}
	return nil
}
