package home

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"tallyfold.org/tallyfold/internal/mail/onsite"
	"tallyfold.org/tallyfold/internal/node/access"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/settings"
)

// DefaultAPI is where a node serves its HTTP API unless told otherwise.
const DefaultAPI = "127.0.0.1:7401"

const configFile = "node.toml"

const configPreamble = `# A Tallyfold node's settings. After a change, run "tallyfold doctor" and restart the node.
# What all peers must agree on, such as the thresholds, is in genesis.json and rosters/, and is not for editing.

`

// Config is the part of a node's settings that its operator chooses. Its tags
// are the comments of node.toml.
type Config struct {
	// Alone scores mail by the site's own evidence, with no network. It is off because a network sees a campaign sooner.
	// `tallyfold setup --alone` sets it, and `join`, `follow` and `install` end it. See journal/alone.md.
	Alone bool `toml:"alone,omitempty" comment:"This node has no network, and scores mail by this site's own evidence."`
	// Follower gives the list with no invitation and no open port: one was current in 2.4 s, on 3% of a core.
	// It is off because a follower's mail counts for nothing. `tallyfold follow` sets it. See journal/followers.md.
	Follower bool   `toml:"follower,omitempty" comment:"This node is not a member: it takes the list from members, and reports nothing."`
	Listen   string `toml:"listen" comment:"Where this node accepts links. Other peers dial its address in the roster,\nwhich differs from this behind a NAT or a proxy."`
	// DialPorts lets a packet filter tell this node's links from others'; it has no gain to measure. It is off because
	// the kernel picks ports well enough. Set it for a firewall that needs them. See journal/lab-across-machines.md.
	DialPorts []uint16 `toml:"dial_ports,omitempty" comment:"The first and last port that it dials its links from, for a firewall that must know them. A dozen will do."`
	API       string   `toml:"api" comment:"Where it serves its HTTP API, status page and metrics.\nAn address beyond loopback needs one of the next two settings."`
	// APITokenFile and APIAllowFrom let other machines use the API, and the token also keeps out this one's other users;
	// nothing about them was measured. They are off because plain clients on loopback are promised the API.
	// Set one when the API listens beyond loopback, and the token behind a proxy. See journal/operating.md.
	APITokenFile string   `toml:"api_token_file" comment:"A file, such as 'api.token' in this folder, with a token that clients must show,\neven those on loopback. The node and the milter must be able to read it; running.md says how to make one."`
	APIAllowFrom []string `toml:"api_allow_from" comment:"Clients that need no token, such as ['192.0.2.7', '2001:db8::/32']."`

	// TrustDisk lets a member whose log seems intact start sound. If half do, a power cut with a member away stops denials for
	// seconds, not four epochs. It is off because a snapshot of a whole disk looks intact, and the node may then deny listed items;
	// and it doubles the syncs. Turn it on where the disk is never rolled back, as on a machine of its own. See journal/an-ordinary-outage.md.
	TrustDisk bool `toml:"trust_disk,omitempty" comment:"This disk is never restored from a snapshot, so a log that seems intact is."`

	// TrustAnyone lets a node run in a network that has never named its trust, so that it can be upgraded with no pause. It is off because
	// a few liars can make anything popular there. Set it only until a roster names the trust. See journal/bugs/an-upgrade-kept-unsafe-trust.md.
	TrustAnyone bool `toml:"trust_anyone,omitempty" comment:"Run though the network has never named its trust. Once it has, this does nothing."`

	Local onsite.Rules `toml:"local,omitempty" comment:"How much of this site's own evidence it takes to score mail."`

	// Pyzor and DNS let SpamAssassin and Rspamd count with no plugin. On one core the first answered 100,000 checks a second,
	// to pyzord's 5,300; the second's gain was not measured. They are off because whoever may ask the first can add
	// sightings, and both know less than the milter: no known senders, and other keys. Turn one on for a filter that
	// cannot use the milter. See journal/ports.md.
	Pyzor MailPort `toml:"pyzor" comment:"A port for Pyzor's clients, such as SpamAssassin: usually listen = '127.0.0.1:24441'."`
	DNS   DNS      `toml:"dns" comment:"The popular list as a DNS list, for Rspamd and others: usually listen = '127.0.0.1:7453'."`
}

// ReadConfig reads the node.toml in dir.
func ReadConfig(dir string) (Config, error) { return readConfig(dir) }

func readConfig(dir string, checks ...func(Config) error) (Config, error) {
	decode := func(data []byte) (Config, error) { return decodeConfig(data, checks...) }
	c, err := disk.Load(filepath.Join(dir, configFile), maxSmallFile, decode)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s is not a node's folder; name one with --dir, or make one with `tallyfold setup --alone`, `join`, `follow` or `keygen` (%w)", dir, err)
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
	data = regexp.MustCompile(`(?m)^(\w.*\n)#`).ReplaceAll(data, []byte("$1\n#")) // A blank line between settings.
	mode := fs.FileMode(disk.Public)
	if was, err := os.Stat(ConfigPath(dir)); err == nil { // It may have a secret.
		mode = was.Mode().Perm()
	}
	return disk.Write(ConfigPath(dir), append([]byte(configPreamble), data...), mode)
}

// ConfigPath returns where dir has its node.toml.
func ConfigPath(dir string) string { return filepath.Join(dir, configFile) }

func decodeConfig(data []byte, checks ...func(Config) error) (Config, error) {
	c := Config{API: DefaultAPI}
	err := settings.Decode(data, &c, func(c Config) error {
		err := c.validate()
		for _, check := range checks {
			err = cmp.Or(err, check(c))
		}
		return err
	})
	return c, err
}

// validate returns the first mistake.
func (c Config) validate() error {
	_, badNetwork := access.ParseNetworks(c.APIAllowFrom)
	rule, badRule := c.Local.Check()
	return cmp.Or(
		settings.Blame("alone", c.checkAlone()),
		settings.Blame("local."+rule, badRule),
		settings.Blame("listen", c.checkListen()),
		settings.Blame("dial_ports", c.checkDialPorts()),
		settings.Blame("api", c.checkAPI()),
		settings.Blame("api_allow_from", badNetwork),
		c.Pyzor.validate("pyzor"),
		c.DNS.validate(),
		c.checkPortsDiffer(),
	)
}

func (c Config) checkPortsDiffer() error {
	ports := c.Ports()
	for i, port := range ports {
		if at := slices.IndexFunc(ports[:i], port.overlaps); at >= 0 {
			return settings.Blame(port.Setting, fmt.Errorf("%s has that port already; choose another", ports[at].Setting))
		}
	}
	return nil
}

func (c Config) checkAlone() error {
	if c.Alone && c.Follower {
		return errors.New("a node that is alone follows nobody; take out alone, or follower")
	}
	return nil
}

func (c Config) checkListen() error {
	if c.Alone && c.Listen == "" { // A founder's has an address before it has a network.
		return nil
	}
	if !c.Follower {
		return access.CheckAddress(c.Listen)
	}
	if c.Listen != "" {
		return errors.New("a follower accepts no links; leave this empty")
	}
	return nil
}

func (c Config) checkDialPorts() error {
	if len(c.DialPorts) == 0 {
		return nil
	}
	if len(c.DialPorts) != 2 || c.DialPorts[0] == 0 || c.DialPorts[0] > c.DialPorts[1] {
		return fmt.Errorf("%v is not a range of ports; give the first and the last, such as [7410, 7425]", c.DialPorts)
	}
	return nil
}

func (c Config) checkAPI() error {
	if err := access.CheckAddress(c.API); err != nil {
		return err
	}
	if access.Exposed(c.API) && c.APITokenFile == "" && len(c.APIAllowFrom) == 0 {
		return fmt.Errorf("%q is beyond loopback, where anyone could report in this node's name; set api_token_file or api_allow_from, or use '%s'", c.API, DefaultAPI)
	}
	return nil
}

// TokenPath returns the API's token file for the node in dir, or "" if it has none.
func (c Config) TokenPath(dir string) string {
	if c.APITokenFile == "" || filepath.IsAbs(c.APITokenFile) {
		return c.APITokenFile
	}
	return filepath.Join(dir, c.APITokenFile)
}

// Gate returns the guard of the API of the node in dir.
func (c Config) Gate(dir string) (gate access.Gate, err error) {
	gate.Address = c.API
	if gate.Allowed, err = access.ParseNetworks(c.APIAllowFrom); err == nil && c.APITokenFile != "" {
		gate.Token, err = access.ReadToken(c.TokenPath(dir))
	}
	return gate, err
}

// LocalAPI returns where a client on the node's own machine finds the API.
func (c Config) LocalAPI() string {
	if host, port, _ := net.SplitHostPort(c.API); isEveryHost(host) {
		return net.JoinHostPort("127.0.0.1", port)
	}
	return c.API
}

// Port is a socket that a node opens, with the setting that places it.
type Port struct{ Setting, Network, Address string }

// Name returns its protocol and number, such as "udp/7453".
func (p Port) Name() string {
	_, number, _ := net.SplitHostPort(p.Address)
	return p.Network + "/" + number
}

func (p Port) overlaps(other Port) bool {
	host, number, _ := net.SplitHostPort(p.Address)
	otherHost, _, _ := net.SplitHostPort(other.Address)
	sameHost := host == otherHost || isEveryHost(host) || isEveryHost(otherHost)
	return p.Name() == other.Name() && number != "0" && sameHost
}

func isEveryHost(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

// PortNames has the name of each of the Ports.
func (c Config) PortNames() (names []string) {
	for _, port := range c.Ports() {
		names = append(names, port.Name())
	}
	return names
}

// Ports lists them all.
func (c Config) Ports() []Port {
	all := []Port{{"listen", "tcp", c.Listen}, {"api", "tcp", c.API}, {"pyzor.listen", "udp", c.Pyzor.Listen}, {"dns.listen", "udp", c.DNS.Listen}}
	return slices.DeleteFunc(all, func(p Port) bool { return p.Address == "" })
}
