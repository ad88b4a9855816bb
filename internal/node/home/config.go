package home

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strconv"

	"github.com/pelletier/go-toml/v2"

	"tallyfold.org/tallyfold/internal/node/disk"
)

// DefaultAPI is where a node serves its HTTP API unless told otherwise.
const DefaultAPI = "127.0.0.1:7401"

const configFile = "node.toml"

// Config is the part of a node's settings that its operator chooses.
type Config struct {
	Listen string `toml:"listen" comment:"Where this node accepts links. Other peers dial its address in the roster,\nwhich differs from this behind a NAT or a proxy."`
	API    string `toml:"api" comment:"Where it serves its HTTP API. The API asks for no password, so keep it on loopback."`
}

// ReadConfig reads the node.toml in dir.
func ReadConfig(dir string) (Config, error) {
	return disk.Load(filepath.Join(dir, configFile), maxSmallFile, decodeConfig)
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
	return disk.Write(filepath.Join(dir, configFile), data, disk.Public)
}

func decodeConfig(data []byte) (Config, error) {
	c := Config{API: DefaultAPI}
	err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(&c)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return c, fmt.Errorf("unknown setting:\n%s", unknown.String())
	}
	if err != nil {
		return c, err
	}
	return c, c.validate()
}

func (c Config) validate() error {
	for _, setting := range [][2]string{{"listen", c.Listen}, {"api", c.API}} {
		_, port, _ := net.SplitHostPort(setting[1])
		if _, err := strconv.ParseUint(port, 10, 16); err != nil {
			return fmt.Errorf("%s is %q; it must be a host and port, such as 127.0.0.1:7400", setting[0], setting[1])
		}
	}
	return nil
}
