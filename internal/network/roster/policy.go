package roster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// PolicyUnder returns the policy that holds while this version is in force.
// Its authorities sign the next version. The caller must not change it.
func (h Header) PolicyUnder(g *genesis.Genesis) *genesis.Policy { return cmp.Or(h.Policy, &g.Policy) }

// ChangePolicy returns a policy of the draft's own, for the caller to edit.
func (d *Draft) ChangePolicy(g *genesis.Genesis) *genesis.Policy {
	d.SetPolicy(g, d.PolicyUnder(g).Clone())
	return d.Policy
}

// SetPolicy gives the draft another policy. Its roster will name what the one before was stricter in.
func (d *Draft) SetPolicy(g *genesis.Genesis, p *genesis.Policy) {
	d.sourcesBefore, d.Policy = cmp.Or(d.sourcesBefore, d.PolicyUnder(g).SourcesNeeded()), p
}

func (d *Draft) outgrownSources() uint8 {
	if d.sourcesBefore == 0 || d.Policy == nil || d.Policy.SourcesNeeded() >= d.sourcesBefore {
		return 0
	}
	return uint8(d.sourcesBefore)
}

// Signers returns the policy whose authorities seed and sign a version: that of the
// version before, as far as the chain knows, or of genesis for the first.
func (c *Chain) Signers(version uint64) *genesis.Policy {
	for _, s := range slices.Backward(c.changes) {
		if s.Version < version {
			return s.PolicyUnder(c.genesis)
		}
	}
	return &c.genesis.Policy
}

// checkSigned returns an error unless the authorities of r's predecessor signed it.
func (c *Chain) checkSigned(r *Roster) error {
	if next := c.next(r); r.Version > next {
		return fmt.Errorf("%w: got version %d, and %d must come first", ErrGap, r.Version, next)
	}
	return r.Seal().check(c.Signers(r.Version), c.net)
}

// checkPolicy reports why a version's policy cannot follow that of the version before.
func (c *Chain) checkPolicy(h Header) error {
	before, after := c.Signers(h.Version), h.PolicyUnder(c.genesis)
	if err := after.Validate(); err != nil {
		return err
	}
	if after.Protocol < before.Protocol {
		return fmt.Errorf("it goes back from protocol %d to %d", before.Protocol, after.Protocol)
	}
	if len(after.Sources) < len(before.Sources) {
		return errors.New("it drops a source's place; a retired source leaves the zero key")
	}
	for place, was := range before.Sources {
		if key, active := after.Source(place); active && key != was {
			return fmt.Errorf("it gives the place of source %d to another key", place)
		}
	}
	return nil
}

func readPolicy(in *reader) *genesis.Policy {
	p := &genesis.Policy{Distrusts: genesis.Trust(in.number(2)), Quorum: int(in.number(2))}
	for n := in.number(4); n > 0 && in.err == nil; n-- {
		p.Schemes = append(p.Schemes, string(in.take(in.number(4))))
		in.limit(len(p.Schemes), maxSchemes)
	}
	p.Sources = readKeys(in, genesis.MaxSources)
	p.Authorities = readKeys(in, genesis.MaxAuthorities)
	p.Protocol = int(in.number(2))
	return p
}

func readKeys(in *reader, most int) (keys []sig.PublicKey) {
	for n := in.number(4); n > 0 && in.err == nil; n-- {
		var key sig.PublicKey
		copy(key[:], in.take(keySize))
		keys = append(keys, key)
		in.limit(len(keys), most)
	}
	return keys
}

// NamesTrust says whether the network had chosen whom it trusts alone by some version.
func (c *Chain) NamesTrust(version uint64) bool {
	named := func(s Seal) bool { return s.Version <= version && s.PolicyUnder(c.genesis).NamesTrust() }
	return c.genesis.NamesTrust() || slices.ContainsFunc(c.changes, named)
}
