package home

import (
	"errors"

	"tallyfold.org/tallyfold/internal/node/disk"
)

// OpenAlone is [Open] for a node that has no network. It reads no keys and no rosters, and its data is no network's yet.
func OpenAlone(dir string) (*Home, error) {
	h := &Home{Dir: dir}
	var err error
	if h.lock, err = Lock(dir); err != nil {
		return nil, err
	}
	if err := h.readAlone(); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	return h, nil
}

func (h *Home) readAlone() error {
	if err := ClaimFormats(h.Dir); err != nil {
		return err
	}
	if err := h.readSettings(); err != nil {
		return err
	}
	return disk.MakeDir(h.DataDir())
}

// EndAlone has the node in dir use its network from now on. It does nothing to any other folder.
func EndAlone(dir string) error {
	config, err := ReadConfig(dir)
	if err != nil || !config.Alone { // It may be an authority's, or a source's.
		return nil
	}
	config.Alone = false
	return WriteConfig(dir, config)
}
