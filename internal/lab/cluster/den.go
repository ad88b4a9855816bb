package cluster

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"tallyfold.org/tallyfold/internal/lab/history"
	liars "tallyfold.org/tallyfold/internal/lab/liar/process"
	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// den is the folder through which the liars collude. keys.json has the seeds of
// their keys, wherever they run, and they follow attacks.jsonl.
type den struct {
	dir     string
	attacks *os.File
	deeds   *liars.Deeds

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

func openDen(root string, members []int, keys []*sig.PrivateKey) (*den, error) {
	seeds := map[int][]byte{}
	for _, i := range members {
		seed := keys[i].Seed()
		seeds[i] = seed[:]
	}
	d := &den{dir: filepath.Join(root, "den")}
	text, err := json.Marshal(seeds)
	if err := errors.Join(err, os.MkdirAll(d.dir, 0o755), os.WriteFile(filepath.Join(d.dir, "keys.json"), text, 0o644)); err != nil {
		return nil, err
	}
	if d.deeds, err = liars.OpenDeeds(d.dir); err != nil {
		return nil, err
	}
	d.attacks, err = os.OpenFile(filepath.Join(d.dir, "attacks.jsonl"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_APPEND, 0o644)
	return d, err
}

// Deeds returns what this machine's liars have done since the last call.
func (c *Cluster) Deeds() history.Deeds {
	c.den.mu.Lock()
	defer c.den.mu.Unlock()
	return c.den.deeds.Take()
}

// Attack tells this machine's liars of a trace's attack line, and starts the twins that it asks for.
func (c *Cluster) Attack(line trace.Line) error {
	line.By = slices.DeleteFunc(slices.Clone(line.By), func(i int) bool { return !c.Local(i) })
	err := c.den.order(line)
	for _, i := range line.By {
		if line.Attack == trace.Twins {
			err = errors.Join(err, c.startTwin(c.nodes[i]))
		}
	}
	return err
}
