package home

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/disk"
)

// Pledge records, in an authority's folder, that it is about to sign r. It fails if
// the authority has ever pledged another roster of that version. Call it before
// signing, so that no crash can leave a signature without its record.
func Pledge(dir string, network [32]byte, r *roster.Roster) error {
	path := pledgePath(dir, network, r.Version)
	same, err := recordOnce(path, r.Digest())
	if err == nil && !same {
		return fmt.Errorf("this authority has already signed a different version %d (recorded in %s), and a second could split the network; if there is still time to submit that one, do so, and make this change in version %d; if not, see \"If a signed version misses its time\" in docs/signing-offline.md",
			r.Version, path, r.Version+1)
	}
	return err
}

// MayHavePledged is false only if Pledge has recorded no roster of a version.
func MayHavePledged(dir string, network [32]byte, version uint64) bool {
	_, err := os.Lstat(pledgePath(dir, network, version))
	return !errors.Is(err, fs.ErrNotExist)
}

// PledgeDraw is Pledge for a draw, which an authority makes for one member list of a version.
func PledgeDraw(dir string, network [32]byte, r *roster.Roster) error {
	path := pledgePath(dir, network, r.Version) + drawSuffix
	same, err := recordOnce(path, r.ListDigest())
	if err == nil && !same {
		return fmt.Errorf("this authority has already drawn for a version %d with other members or sizes (recorded in %s), and a second draw would let the drafter choose between seeds; finish that one, and make this change in version %d",
			r.Version, path, r.Version+1)
	}
	return err
}

const drawSuffix = "-draw"

// PledgedDraw returns the ListDigest that PledgeDraw has recorded for a version, or zero.
func PledgedDraw(dir string, network [32]byte, version uint64) (digest [32]byte, err error) {
	text, err := disk.Read(pledgePath(dir, network, version)+drawSuffix, maxSmallFile)
	if errors.Is(err, fs.ErrNotExist) {
		return digest, nil
	}
	decoded, _ := hex.AppendDecode(nil, bytes.TrimSpace(text)) // PledgeDraw refuses any draw over a damaged record.
	copy(digest[:], decoded)
	return digest, err
}

func pledgePath(dir string, network [32]byte, version uint64) string {
	return filepath.Join(dir, "signed", fmt.Sprintf("%.8x-%d", network, version))
}

// recordOnce writes digest to path unless that exists, and reports whether path now holds it.
func recordOnce(path string, digest [32]byte) (bool, error) {
	text := fmt.Sprintf("%x\n", digest)
	err := disk.Create(path, []byte(text), disk.Public)
	if !errors.Is(err, fs.ErrExist) {
		return err == nil, err
	}
	earlier, err := disk.Read(path, maxSmallFile)
	return string(earlier) == text, err
}
