package node

import (
	"errors"
	"fmt"
	"time"

	"tallyfold.org/tallyfold/internal/node/home"
)

// checkTrust refuses a network that trusts anyone only because its files are older than that choice. A few liars could make anything
// popular there. It writes nothing, so that the earlier release can still run in the folder.
func checkTrust(dir string, now time.Time) error {
	if g, err := home.ReadGenesis(dir); err != nil || g.NamesTrust() {
		return err
	}
	g, chain, unread := home.ReadChain(dir)
	config, err := home.ReadConfig(dir)
	if err := errors.Join(unread, err); err != nil {
		return err
	}
	const harm = "so a few members, or one gateway, could make any mail popular"
	const otherwise = "To run meanwhile, and accept that, put `trust_anyone = true` at the top of node.toml"
	switch latest := chain.Latest(); {
	case config.TrustAnyone || chain.NamesTrust(chain.At(g.EpochAt(now)).Version):
		return nil
	case chain.NamesTrust(latest.Version):
		return fmt.Errorf("the roster in force names no trust, %s. Start again at %s, when version %d takes effect. %s",
			harm, g.StartOf(latest.FromEpoch).UTC().Format(time.RFC3339), latest.Version, otherwise)
	}
	return fmt.Errorf("this network has never named its trust, %s. Have a quorum of its authorities give `tallyfold authority vote trust %v`, "+
		"and then fetch their roster with `tallyfold install --dir %s LINK`. %s", harm, chain.Latest().PolicyUnder(g).LeastTrust(), dir, otherwise)
}
