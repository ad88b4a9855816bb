package change

import (
	"slices"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
)

// NamesTrust is the first protocol whose networks all have the trust that they chose.
const NamesTrust = 7

// SafeTrust returns the change that a network needs if it trusts anyone, and has never said so. Its only source, if it has one, stays trusted.
func SafeTrust(g *genesis.Genesis, chain *roster.Chain) (c Change, needed bool) {
	named := func(s roster.Seal) bool { return s.PolicyUnder(g).Distrusts != 0 }
	if g.Distrusts != 0 || g.Protocol >= NamesTrust || slices.ContainsFunc(chain.Changes(), named) {
		return c, false
	}
	c.Kind = SetTrust
	if _, err := amend(chain.Latest().PolicyUnder(g), c); err != nil {
		c.Trust = genesis.OneSource
	}
	return c, true
}
