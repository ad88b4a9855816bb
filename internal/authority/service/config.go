package service

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/pelletier/go-toml/v2"

	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/access"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/settings"
)

const (
	configFile   = "authority.toml"
	maxSmallFile = 64 << 10
)

// Config is what an authority's operator chooses. Its tags are the comments of authority.toml.
type Config struct {
	Address string `toml:"address" comment:"Where peers and the other authorities reach this one. They learn of a change by themselves."`
	Listen  string `toml:"listen" comment:"Where it accepts their connections."`

	Gap Duration `toml:"gap" comment:"For how long a roster version is in force before this authority votes on the next."`
	// JoinGap, set to Gap, makes 18 versions a day in place of up to 72, by arithmetic. It is off because an applicant then
	// waits up to an hour longer. Set it once somebody always waits. See journal/joining.md.
	JoinGap Duration `toml:"join_gap" comment:"The same, while somebody with an invitation waits. Raise it if the network is so large that somebody always does."`
	Reseed  Duration `toml:"reseed" comment:"After how long it votes for a version that brings only a new seed."`
	Absence Duration `toml:"absence" comment:"After how long without a check-in it votes to drop a peer."`

	Quota       int  `toml:"quota" comment:"How many peers it will admit, in all, on the invitations of any one authority."`
	UnderAThird bool `toml:"under_a_third" comment:"If true, it also admits no more than keeps the peers invited by the authorities who may lie under a third of the roster.\nIf false, it trusts every authority with the whole quota."`
	// Approve keeps a lying authority from filling its quota with liars; there is no figure for that. It is off because every
	// applicant then waits for a person. Turn it on if you doubt an authority, or if liars are already near a third.
	// No journal entry weighs it; journal/bugs/quota-over-a-third.md has what the quota alone allows.
	Approve bool `toml:"approve" comment:"If true, it votes to admit only those whom you name to 'tallyfold authority approve',\nand the invitations that it gives from now on need its vote."`
}

// Duration is written as in "72h".
type Duration struct{ time.Duration }

// MarshalText writes the duration.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText reads the duration.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	return err
}

// DefaultConfig lacks only the addresses.
func DefaultConfig() Config {
	return Config{Gap: Duration{time.Hour}, Reseed: Duration{24 * time.Hour}, Absence: Duration{72 * time.Hour}, Quota: 1000, UnderAThird: true}
}

// ReadConfig reads the authority.toml in dir.
func ReadConfig(dir string) (Config, error) {
	c, err := disk.Load(filepath.Join(dir, configFile), maxSmallFile, func(data []byte) (Config, error) {
		c := DefaultConfig()
		err := settings.Decode(data, &c, Config.validate)
		return c, err
	})
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s is not the folder of an authority's service; name that with --dir, which for the package's service is /var/lib/tallyfold/authority. For a new authority, make one with `tallyfold keygen --role authority --address HOST:PORT`, or write its address and listen in %s (%w)", dir, configFile, err)
	}
	return c, err
}

// WriteConfig writes the authority.toml in dir. If the folder has none, and no votes, it is new, and so has lost no votes.
func WriteConfig(dir string, c Config) error { return WriteConfigFor(dir, c, sig.PublicKey{}) }

// WriteConfigFor is WriteConfig for a folder whose key has yet to be put there. With any other key it will be taken for a copy.
func WriteConfigFor(dir string, c Config, key sig.PublicKey) error {
	if err := c.validate(); err != nil {
		return err
	}
	data, err := toml.Marshal(c)
	if err != nil {
		return err
	}
	if !exists(filepath.Join(dir, configFile)) && !exists(filepath.Join(dir, votesFile)) {
		w, err := saveVouched(dir, savedVotes{Witness: witness{NewKey: key}}, witness{})
		if err != nil {
			return err
		}
		writeMemo(dir, w.Mark)
	}
	const preamble = "# A Tallyfold authority's settings. After a change, restart it.\n\n"
	return disk.Write(filepath.Join(dir, configFile), append([]byte(preamble), data...), disk.Public)
}

func (c Config) validate() error {
	atLeast := func(d Duration, least time.Duration) error {
		if d.Duration < least {
			return fmt.Errorf("%v is too short; it must be at least %v", d, least)
		}
		return nil
	}
	return cmp.Or(
		settings.Blame("address", card.CheckAddress(c.Address)),
		settings.Blame("listen", access.CheckAddress(c.Listen)),
		settings.Blame("gap", atLeast(c.Gap, 0)),
		settings.Blame("join_gap", atLeast(c.JoinGap, 0)),
		settings.Blame("reseed", atLeast(c.Reseed, c.Gap.Duration)),
	)
}
