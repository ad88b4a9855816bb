package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/authority/agree"
	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/link"
)

// policyOptions are the changes that a version makes to its network's policy.
type policyOptions struct {
	addAuthorities, removeAuthorities []string
	addSources, retireSources         []string
	schemes                           []string
	trust                             string
	quorum, protocol                  int
}

func policyFlags(cmd *cobra.Command, o *policyOptions) {
	flags := cmd.Flags()
	flags.StringArrayVar(&o.addAuthorities, "add-authority", nil, "let the authority with this `CARD` sign later versions")
	flags.StringArrayVar(&o.removeAuthorities, "remove-authority", nil, "remove the authority with this `KEY`")
	flags.IntVar(&o.quorum, "quorum", 0, "how many authorities must sign later versions (default: as before, or if their number changes, as for init)")
	flags.StringArrayVar(&o.addSources, "add-source", nil, "accept the stamps of the source with this `CARD`")
	flags.StringArrayVar(&o.retireSources, "retire-source", nil, "no longer accept those of the source with this `KEY`")
	flags.StringSliceVar(&o.schemes, "schemes", nil, "the evidence to accept, the default first: claim, stamp")
	flags.StringVar(&o.trust, "trust", "", trustUsage+" (default: as before)")
	flags.IntVar(&o.protocol, "protocol", 0, "refuse links that speak a protocol `version` below this")
}

// apply gives the draft a policy of its own only if that differs from the one before.
func (o policyOptions) apply(g *genesis.Genesis, d *roster.Draft) error {
	before := d.PolicyUnder(g)
	p := before.Clone()
	for _, key := range o.removeAuthorities {
		place, err := placeOf(key, p.Authorities)
		if err != nil {
			return fmt.Errorf("--remove-authority: %w", err)
		}
		p.Authorities = slices.Delete(p.Authorities, place, place+1)
	}
	for _, key := range o.retireSources {
		place, err := placeOf(key, p.Sources)
		if err != nil {
			return fmt.Errorf("--retire-source: %w", err)
		}
		p.Sources[place] = sig.PublicKey{}
	}
	var err error
	if p.Authorities, err = appendKeys(p.Authorities, card.Authority, o.addAuthorities); err != nil {
		return err
	}
	if p.Sources, err = appendKeys(p.Sources, card.Source, o.addSources); err != nil {
		return err
	}
	if o.quorum != 0 {
		p.Quorum = o.quorum
	} else if len(p.Authorities) != len(before.Authorities) {
		p.Quorum = agree.Quorum(len(p.Authorities))
	}
	if o.schemes != nil {
		p.Schemes = o.schemes
	}
	if o.trust != "" {
		trusted, err := genesis.ParseTrust(o.trust)
		if err != nil {
			return err
		}
		p.TrustOnly(trusted)
	}
	if o.protocol != 0 {
		p.Protocol = o.protocol
	}
	if len(policyChanges(before, p)) > 0 {
		d.SetPolicy(g, p)
	}
	return cmp.Or(checkProtocol(o.protocol), p.Validate(), checkQuorum(before, p))
}

// checkQuorum refuses a new quorum with which those who may lie could fork the roster. before is nil at the founding.
func checkQuorum(before, p *genesis.Policy) error {
	n := len(p.Authorities)
	if same := before != nil && before.Quorum == p.Quorum && len(before.Authorities) == n; !same && p.Quorum < agree.Quorum(n) {
		return fmt.Errorf("the quorum of %d authorities must be at least %d, or those who may lie could fork the roster", n, agree.Quorum(n))
	}
	return nil
}

func placeOf(key string, among []sig.PublicKey) (int, error) {
	place := slices.IndexFunc(among, func(k sig.PublicKey) bool { return strings.EqualFold(k.String(), key) })
	if place < 0 {
		return 0, fmt.Errorf("%q is not among %v", key, among)
	}
	return place, nil
}

func appendKeys(keys []sig.PublicKey, role card.Role, cardPaths []string) ([]sig.PublicKey, error) {
	for _, path := range cardPaths {
		c, err := disk.Load(path, card.MaxSize, card.Decode)
		if err != nil {
			return nil, err
		}
		if c.Role != role {
			return nil, fmt.Errorf("%s: the card's role is %s, not %s", path, c.Role, role)
		}
		keys = append(keys, c.Key)
	}
	return keys, nil
}

// policyChanges says in words how two policies differ.
func policyChanges(before, after *genesis.Policy) (changes []string) {
	missing := func(format string, keys, from []sig.PublicKey) {
		for _, key := range keys {
			if !slices.Contains(from, key) {
				changes = append(changes, fmt.Sprintf(format, key))
			}
		}
	}
	missing("authority %v is removed", before.Authorities, after.Authorities)
	missing("authority %v is added", after.Authorities, before.Authorities)
	missing("source %v is retired", before.ActiveSources(), after.Sources)
	missing("source %v is added", after.ActiveSources(), before.Sources)
	if before.Quorum != after.Quorum || len(before.Authorities) != len(after.Authorities) {
		changes = append(changes, fmt.Sprintf("later versions need %d of %d authorities", after.Quorum, len(after.Authorities)))
	}
	if !slices.Equal(before.Schemes, after.Schemes) {
		changes = append(changes, fmt.Sprintf("the schemes become %v", after.Schemes))
	}
	if before.Distrusts != after.Distrusts {
		changes = append(changes, fmt.Sprintf("those trusted alone become %v", after.Trusted()))
	}
	if before.Protocol != after.Protocol {
		changes = append(changes, fmt.Sprintf("protocol %d is switched on: nodes that do not speak it lose their links", after.Protocol))
	}
	return changes
}

func describePolicyChanges(out io.Writer, before, after *genesis.Policy) {
	for _, change := range policyChanges(before, after) {
		fmt.Fprintf(out, "  %s\n", change)
	}
}

// checkProtocol refuses to switch on one that may not exist. That cannot be undone, and no node would have a link.
func checkProtocol(protocol int) error {
	if protocol > link.NewestProtocol {
		return fmt.Errorf("this program speaks only up to protocol %d; upgrade it, and the nodes, before you switch on %d", link.NewestProtocol, protocol)
	}
	return nil
}
