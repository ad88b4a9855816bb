package cluster

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/node/home"
)

// den is the folder through which the liars collude. members.json lists their
// folders, so that each has the keys of all, and they follow attacks.jsonl.
type den struct {
	dir     string
	attacks *os.File

	mu sync.Mutex
	by []int // of the last line
}

// order leaves out who is to obey if they are the last line's. Nearly all lines name the same hundreds, and each of those reads them.
func (d *den) order(line trace.Line) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if slices.Equal(line.By, d.by) {
		line.By = nil
	} else {
		d.by, line.By = line.By, append([]int{}, line.By...) // Nobody must not be taken for the same again.
	}
	return json.NewEncoder(d.attacks).Encode(line)
}

func openDen(root string, liars []int) (*den, error) {
	folders := []string{}
	for _, i := range liars {
		folders = append(folders, home.NodeDir(root, i))
	}
	d := &den{dir: filepath.Join(root, "den")}
	members, err := json.Marshal(folders)
	if err := errors.Join(err, os.MkdirAll(d.dir, 0o755), os.WriteFile(filepath.Join(d.dir, "members.json"), members, 0o644)); err != nil {
		return nil, err
	}
	d.attacks, err = os.OpenFile(filepath.Join(d.dir, "attacks.jsonl"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_APPEND, 0o644)
	return d, err
}

// Attack tells the liars of a trace's attack line, and starts the twins that it asks for.
func (c *Cluster) Attack(line trace.Line) error {
	err := c.den.order(line)
	for _, i := range line.By {
		if line.Attack == trace.Twins && c.Local(i) {
			err = errors.Join(err, c.startTwin(c.nodes[i]))
		}
	}
	return err
}
