package history

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
)

// A file is a series of frames: magic, a big-endian uint32 length, and a gob of
// the History added since the frame before. Only the first has the Header.
const (
	magic         = "tallyfold history 1\n"
	maxFrameBytes = 1 << 30
)

// Flush appends to w all that was recorded since the last Flush. Call it every
// few seconds and at the end, always with the same writer; a run that dies then
// leaves a history that can be read up to its last Flush.
func (r *Recorder) Flush(w io.Writer) error {
	r.flushing.Lock()
	defer r.flushing.Unlock()
	now := r.History()
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(now.since(&r.flushed)); err != nil {
		return fmt.Errorf("encoding the history: %w", err)
	}
	if body.Len() > maxFrameBytes {
		return fmt.Errorf("%d bytes of history at once, over the limit of %d: flush more often", body.Len(), maxFrameBytes)
	}
	head := binary.BigEndian.AppendUint32([]byte(magic), uint32(body.Len()))
	if _, err := io.Copy(w, io.MultiReader(bytes.NewReader(head), &body)); err != nil {
		return fmt.Errorf("writing the history: %w", err)
	}
	r.flushed = *now
	return nil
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
		Troubles: h.Troubles[len(old.Troubles):],
		Answers:  h.Answers[len(old.Answers):],
		Posts:    h.Posts[len(old.Posts):],
		Lists:    h.Lists[len(old.Lists):],
		Lookups:  h.Lookups[len(old.Lookups):],
		Statuses: h.Statuses[len(old.Statuses):],
		Usages:   h.Usages[len(old.Usages):],
		Reports:  h.Reports[len(old.Reports):],
		Tallies:  h.Tallies[len(old.Tallies):],
		Audits:   h.Audits[len(old.Audits):],
	}
	if old.Header.Nodes == 0 {
		part.Header = h.Header
	}
	return part
}

// Read reads and validates a history. A torn last frame is left out.
func Read(r io.Reader) (*History, error) {
	h := new(History)
	for first := true; ; first = false {
		part, err := readFrame(r)
		if !first && (errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)) {
			return h, h.Validate()
		}
		if err != nil {
			return nil, fmt.Errorf("not a history that this tallylab can read: %w", err)
		}
		if first {
			h.Header = part.Header
		}
		h.extend(part)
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
	part := new(History)
	if err := gob.NewDecoder(&body).Decode(part); err != nil {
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
	for i, path := range paths {
		f, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		parts[i], err = Read(bufio.NewReader(f))
		f.Close()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return parts, nil
}
