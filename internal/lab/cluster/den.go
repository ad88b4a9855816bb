package cluster

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"tallyfold.org/tallyfold/internal/lab/trace"
	"tallyfold.org/tallyfold/internal/node/home"
)

// den is the folder through which the liars collude. members.json lists their
// folders, so that each has the keys of all, and they follow attacks.jsonl.
type den struct {
	dir     string
	attacks *os.File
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
	err := json.NewEncoder(c.den.attacks).Encode(line) // One write, so lines never mix.
	for _, i := range line.By {
		if line.Attack == trace.Twins && c.Local(i) {
			err = errors.Join(err, c.startTwin(c.nodes[i]))
		}
	}
	return err
}
