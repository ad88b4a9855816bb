package live

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"tallyfold.org/tallyfold/internal/lab/history"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/node/stopwatch"
)

// readStopwatches records those of this machine's nodes. A hosted liar has none.
func (n *network) readStopwatches(rec *history.Recorder, machine int) error {
	for peer := range n.nodes {
		file, err := os.ReadFile(filepath.Join(home.NodeDir(n.cluster.Dir(), peer), stopwatch.FileName))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		rec.Timing(history.Timing{Peer: peer, Machine: machine, File: file})
	}
	return nil
}
