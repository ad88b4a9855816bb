package home

import (
	"errors"
	"slices"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/settings"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// CheckSettings says why the node in dir would refuse its settings, and changes nothing.
// They depend on its network, so it says nothing while that cannot be read.
func CheckSettings(dir string) (err error) {
	h := &Home{Dir: dir}
	if h.Genesis, err = ReadGenesis(dir); err != nil {
		return nil
	}
	if h.Changes, h.Rosters, err = ReadRosters(dir); err != nil {
		return nil
	}
	return h.readSettings()
}

// readSettings is the one place where a node refuses its settings. It needs the network.
func (h *Home) readSettings() (err error) {
	if h.Config, err = readConfig(h.Dir, h.suitsNetwork); err != nil {
		return err
	}
	h.Gate, err = h.Config.Gate(h.Dir)
	return err
}

func (h *Home) suitsNetwork(c Config) error {
	if c.Pyzor.Listen != "" && !c.Alone && !h.everAcceptedClaims() {
		return settings.Blame("pyzor.listen", errors.New("this network does not accept claims, and Pyzor's protocol "+
			"carries no other evidence; empty pyzor.listen in node.toml, and use the milter"))
	}
	return nil
}

// everAcceptedClaims tells a mistake in the settings from a change of policy, which must keep no node from starting.
func (h *Home) everAcceptedClaims() bool {
	accepts := func(p *genesis.Policy) bool { return slices.Contains(p.Schemes, evidence.Claim.String()) }
	return accepts(&h.Genesis.Policy) ||
		slices.ContainsFunc(h.Changes, func(s roster.Seal) bool { return accepts(s.PolicyUnder(h.Genesis)) }) ||
		slices.ContainsFunc(h.Rosters, func(r *roster.Roster) bool { return accepts(r.PolicyUnder(h.Genesis)) })
}
