package cluster

import (
	"encoding/json"
	"path/filepath"

	"tallyfold.org/tallyfold/internal/node/disk"
)

// ManifestFile is where WriteManifest puts the Manifest, in the cluster's folder.
const ManifestFile = "cluster.json"

// Manifest tells outside tools how to reach, kill and restart the nodes.
type Manifest struct {
	Nodes []ManifestNode `json:"nodes"`
}

// ManifestNode describes one node of this machine.
type ManifestNode struct {
	Peer    int      `json:"peer"`
	API     string   `json:"api"`
	PID     int      `json:"pid"`
	Dir     string   `json:"dir"`
	Command []string `json:"command"` // Starts the node again, from any folder.
	Env     []string `json:"env"`     // What the lab added to its environment. It runs without.
	Address string   `json:"address"` // Where its neighbours dial.
	Log     string   `json:"log"`
}

// WriteManifest writes the file whole or not at all, as tools wait for it to appear.
func (c *Cluster) WriteManifest() error {
	var m Manifest
	for n := range c.localNodes {
		m.Nodes = append(m.Nodes, ManifestNode{
			Peer: n.number, API: c.API(n.number), PID: n.pid(), Dir: n.dir, Command: n.command, Env: append([]string{}, n.env...),
			Address: c.layout.places[n.number].advertised.String(), Log: n.log,
		})
	}
	text, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	return disk.Write(filepath.Join(c.dir, ManifestFile), append(text, '\n'), disk.Public)
}
