package history

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// A file is a series of frames: magic, a big-endian uint32 length, and a gzipped gob
// of the History added since the frame before. Only the first has the Header.
const (
	magic         = "tallyfold history 4\n"
	maxFrameBytes = 1 << 30 // before compression, and after
)

// Flush appends to w all that was recorded since the last Flush. Call it every
// few seconds and at the end, always with the same writer; a run that dies then
// leaves a history that can be read up to its last Flush.
func (r *Recorder) Flush(w io.Writer) error {
	r.flushing.Lock()
	defer r.flushing.Unlock()
	now := r.History()
	body, err := encode(now.since(&r.flushed))
	if err != nil {
		return fmt.Errorf("encoding the history: %w", err)
	}
	head := binary.BigEndian.AppendUint32([]byte(magic), uint32(body.Len()))
	if _, err := io.Copy(w, io.MultiReader(bytes.NewReader(head), body)); err != nil {
		return fmt.Errorf("writing the history: %w", err)
	}
	r.flushed = *now
	return nil
}

// encode compresses, since every peer's list shows the same entries and every attack names the same liars.
func encode(part *History) (*bytes.Buffer, error) {
	var plain, packed bytes.Buffer
	if err := gob.NewEncoder(&plain).Encode(part); err != nil {
		return nil, err
	}
	if plain.Len() > maxFrameBytes {
		return nil, fmt.Errorf("%d bytes at once, over the limit of %d: flush more often", plain.Len(), maxFrameBytes)
	}
	packer, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // The level is a valid one.
	_, err := plain.WriteTo(packer)
	return &packed, errors.Join(err, packer.Close())
}

func decode(packed io.Reader) (*History, error) {
	plain, err := gzip.NewReader(packed)
	if err != nil {
		return nil, err
	}
	part, limited := new(History), io.LimitReader(plain, maxFrameBytes)
	if err := gob.NewDecoder(limited).Decode(part); err != nil {
		return nil, err
	}
	part.shareLiars()
	_, err = io.Copy(io.Discard, limited) // The checksum is at the end.
	return part, err
}

// shareLiars keeps one copy of a list that many attacks repeat.
func (h *History) shareLiars() {
	byLength := map[int][]int{}
	for i, a := range h.Attacks {
		if !slices.Equal(a.By, byLength[len(a.By)]) {
			byLength[len(a.By)] = a.By
		}
		h.Attacks[i].By = byLength[len(a.By)]
	}
}

// Write writes a whole history, as Read reads it.
func Write(w io.Writer, h *History) error { return (&Recorder{kept: *h}).Flush(w) }

// since returns what h has gained over an earlier state of itself.
func (h *History) since(old *History) *History {
	part := &History{
		Watched:  h.Watched,
		Items:    h.Items[len(old.Items):],
		Entries:  h.Entries[len(old.Entries):],
		Offers:   h.Offers[len(old.Offers):],
		Attacks:  h.Attacks[len(old.Attacks):],
		Faults:   h.Faults[len(old.Faults):],
		Versions: h.Versions[len(old.Versions):],
		Troubles: h.Troubles[len(old.Troubles):],
		Answers:  h.Answers[len(old.Answers):],
		Posts:    h.Posts[len(old.Posts):],
		Lists:    h.Lists[len(old.Lists):],
		Lookups:  h.Lookups[len(old.Lookups):],
		Statuses: h.Statuses[len(old.Statuses):],
		Usages:   h.Usages[len(old.Usages):],
		Efforts:  h.Efforts[len(old.Efforts):],
		Reports:  h.Reports[len(old.Reports):],
		Tallies:  h.Tallies[len(old.Tallies):],
		Audits:   h.Audits[len(old.Audits):],
	}
	part.Certified = h.Certified[len(old.Certified):]
	part.Timings = h.Timings[len(old.Timings):]
	if old.Header.Nodes == 0 {
		part.Header = h.Header
	}
	return part
}

// Read reads and validates a history. A torn last frame is left out.
func Read(r io.Reader) (*History, error) {
	var parts []*History
	for {
		part, err := readFrame(r)
		if parts != nil && (errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)) {
			h := concat(parts)
			return h, h.Validate()
		}
		if err != nil {
			return nil, fmt.Errorf("not a history that this tallylab can read: %w", err)
		}
		parts = append(parts, part)
	}
}

func readFrame(r io.Reader) (*History, error) {
	var head [len(magic) + 4]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(head[len(magic):])
	if string(head[:len(magic)]) != magic || size > maxFrameBytes {
		return nil, fmt.Errorf("a frame begins with %q", head)
	}
	var body bytes.Buffer
	if _, err := io.CopyN(&body, r, int64(size)); err != nil {
		return nil, err
	}
	part, err := decode(&body)
	if err != nil {
		// Not wrapped: a whole frame that ends early is damage, not a torn tail.
		return nil, errors.New("a damaged frame: " + err.Error())
	}
	return part, nil
}

// ReadFiles reads and merges the histories of one run.
func ReadFiles(paths ...string) (*History, error) {
	parts, err := readParts(paths)
	if err != nil {
		return nil, err
	}
	return Merge(parts...)
}

func readParts(paths []string) ([]*History, error) {
	parts := make([]*History, len(paths))
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for i, path := range paths {
		readers.Go(func() error {
			f, err := os.Open(path)
			if err != nil {
				return err
			}
			defer f.Close()
			if parts[i], err = Read(bufio.NewReader(f)); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			return nil
		})
	}
	return parts, readers.Wait()
}
