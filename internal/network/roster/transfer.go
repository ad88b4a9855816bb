package roster

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// Send writes all that someone with only genesis needs: the seals of the changes of policy and of the latest
// version; an empty part; the oldest version whole; the differences of the rest; and an empty part.
// Each part comes after its length in four bytes. Strangers ask for this, so it works nothing out anew.
func (c *Chain) Send(w io.Writer) error {
	var seals [][]byte
	for _, s := range c.changes {
		if s.Version < c.Latest().Version {
			seals = append(seals, s.Encode())
		}
	}
	if err := WriteParts(w, append(seals, c.Latest().Seal().Encode(), nil)...); err != nil {
		return err
	}
	// A roster can be 60 MB, so its encoding is never held whole.
	if err := binary.Write(w, binary.BigEndian, uint32(c.Oldest().Size())); err != nil {
		return err
	}
	if _, err := c.Oldest().WriteTo(w); err != nil {
		return err
	}
	if err := WriteParts(w, c.differences[1:]...); err != nil {
		return err
	}
	return WriteParts(w, nil)
}

// maxSealsSize has room for thousands of changes of policy. Whoever was once a quorum, as a lone founder was, can sign any number.
const maxSealsSize = 4 << 20

// Receive is the inverse of Send. It believes only what follows from genesis. Unless the seals
// prove that there is a version from wanted on, it fails with ErrOld before it reads any roster.
func Receive(from io.Reader, g *genesis.Genesis, net *sig.Network, wanted uint64) (*Chain, error) {
	proof := &Chain{genesis: g, net: net}
	if err := eachPart(io.LimitReader(from, maxSealsSize), MaxSealSize, DecodeSeal, proof.addChange); err != nil {
		return nil, err
	}
	if len(proof.changes) == 0 || proof.changes[len(proof.changes)-1].Version < wanted {
		return nil, fmt.Errorf("%w: it has no version %d", ErrOld, wanted)
	}
	size, err := readLength(from, MaxSize)
	if err != nil {
		return nil, err
	}
	oldest, err := Read(io.LimitReader(from, size), size, nil)
	if err != nil {
		return nil, err
	}
	c, err := begin(g, net, proof.changes, oldest)
	if err != nil {
		return nil, err
	}
	add := func(r *Roster) error {
		if len(c.versions) == Kept {
			return fmt.Errorf("it offers over %d versions", Kept)
		}
		return c.Add(r)
	}
	if err := eachPart(from, MaxDifference, c.Rebuild, add); err != nil {
		return nil, err
	}
	if sealed := proof.changes[len(proof.changes)-1]; c.Latest().digest != sealed.digest {
		return nil, fmt.Errorf("its versions do not lead to version %d", sealed.Version)
	}
	return c, c.checkWhole()
}

// WriteParts writes each part after its length.
func WriteParts(w io.Writer, parts ...[]byte) error {
	for _, part := range parts {
		if err := binary.Write(w, binary.BigEndian, uint32(len(part))); err != nil {
			return err
		}
		if _, err := w.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// ReadPart reads one of at most limit bytes.
func ReadPart(from io.Reader, limit int64) ([]byte, error) {
	size, err := readLength(from, limit)
	if err != nil {
		return nil, err
	}
	part := make([]byte, size)
	if _, err := io.ReadFull(from, part); err != nil {
		return nil, errors.Join(errTruncated, err)
	}
	return part, nil
}

func readLength(from io.Reader, limit int64) (int64, error) {
	var size uint32
	if err := binary.Read(from, binary.BigEndian, &size); err != nil {
		return 0, errors.Join(errTruncated, err)
	}
	if int64(size) > limit {
		return 0, fmt.Errorf("it offers a part of %d bytes, and the limit is %d", size, limit)
	}
	return int64(size), nil
}

// eachPart decodes and takes parts, up to an empty one.
func eachPart[T any](from io.Reader, limit int64, decode func([]byte) (T, error), take func(T) error) error {
	for {
		part, err := ReadPart(from, limit)
		if err != nil || len(part) == 0 {
			return err
		}
		value, err := decode(part)
		if err == nil {
			err = take(value)
		}
		if err != nil {
			return err
		}
	}
}
