package home

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"tallyfold.org/tallyfold/internal/node/access"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/settings"
)

// DefaultAPI is where a node serves its HTTP API unless told otherwise.
const DefaultAPI = "127.0.0.1:7401"

const configFile = "node.toml"

const configPreamble = `# A Tallyfold node's settings. After a change, run "tallyfold doctor" and restart the node.
# What all peers must agree on, such as the thresholds, is in genesis.json and is not for editing.

`

// Config is the part of a node's settings that its operator chooses. Its tags
// are the comments of node.toml.
type Config struct {
	Listen string `toml:"listen" comment:"Where this node accepts links. Other peers dial its address in the roster,\nwhich differs from this behind a NAT or a proxy."`
	API    string `toml:"api" comment:"Where it serves its HTTP API. The API asks for no password, so keep it on loopback."`
}

// ReadConfig reads the node.toml in dir.
func ReadConfig(dir string) (Config, error) {
	c, err := disk.Load(filepath.Join(dir, configFile), maxSmallFile, decodeConfig)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s is not a node's folder; name one with --dir, or make one with `tallyfold keygen` (%w)", dir, err)
	}
	return c, err
}

// WriteConfig writes the node.toml in dir.
func WriteConfig(dir string, c Config) error {
	if err := c.validate(); err != nil {
		return err
	}
	data, err := toml.Marshal(c)
	if err != nil {
		return err
	}
	return disk.Write(filepath.Join(dir, configFile), append([]byte(configPreamble), data...), disk.Public)
}

func decodeConfig(data []byte) (Config, error) {
	c := Config{API: DefaultAPI}
	err := settings.Decode(data, &c, Config.validate)
	return c, err
}

// validate returns the first mistake.
func (c Config) validate() error {
	return cmp.Or(
		settings.Blame("listen", access.CheckAddress(c.Listen)),
		settings.Blame("api", access.CheckAddress(c.API)),
	)
}
