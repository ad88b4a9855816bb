package home

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/disk"
)

// Pledge records, in an authority's folder, that it is about to sign r. It fails if
// the authority has ever pledged another roster of that version. Call it before
// signing, so that no crash can leave a signature without its record.
func Pledge(dir string, network [32]byte, r *roster.Roster) error {
	path := filepath.Join(dir, "signed", fmt.Sprintf("%.8x-%d", network, r.Version))
	digest := fmt.Sprintf("%x\n", r.Digest())
	err := disk.Create(path, []byte(digest), disk.Public)
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	earlier, err := disk.Read(path, maxSmallFile)
	if err == nil && string(earlier) != digest {
		return fmt.Errorf("this authority has already signed a different version %d (%.16s, recorded in %s), and a second could split the network; submit that one, and make this change in version %d",
			r.Version, earlier, path, r.Version+1)
	}
	return err
}
