package cli

// This file is what founders read before they agree to a network: all whom it trusts, and with what.

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/rules"
)

const trustUsage = "the `parties` whose word alone makes an item popular: any-claims, one-source, both with a comma, or none"

// describeCharter prints all that a network's id covers, and the founders' next steps. dir has its genesis.
func describeCharter(out io.Writer, dir string, g *genesis.Genesis, first *roster.Roster) error {
	directory, err := remote.OpenDirectory(dir, g)
	if err != nil {
		return err
	}
	describeNetwork(out, g, first)
	fmt.Fprintf(out, "  epoch 1 begins at %s; draws: %d; signatures: %d\n",
		g.Start.UTC().Format(time.RFC3339), len(first.Draws()), len(first.Signatures()))
	if err := listKeys(out, &g.Policy, first); err != nil {
		return err
	}
	fmt.Fprintln(out, "\nThe network's id, on the first line, covers all of this. See that each key is somebody's whom you expect,")
	fmt.Fprintln(out, "and compare the id with every other founder, not through whoever ran init.")

	link := change.Link{Network: g.ID()}
	for _, c := range directory.Contacts() {
		link.Addresses = append(link.Addresses, c.Address)
	}
	switch {
	case len(first.Signatures()) >= g.Quorum:
	case len(link.Addresses) > 0:
		fmt.Fprintf(out, "\nNext, each authority, with a copy of %s: tallyfold authority run --network %[1]s\n", dir)
		fmt.Fprintf(out, "And each peer: tallyfold join %v\n", link)
	default:
		fmt.Fprintf(out, "\nNext, %d of the authorities, until it is signed: tallyfold roster sign --dir AUTHORITY --network %s %s\n",
			g.Quorum, dir, home.RosterPath(dir, 1))
		fmt.Fprintf(out, "Then everyone: tallyfold install --dir DIR %s\n", dir)
	}
	return nil
}

func describeNetwork(out io.Writer, g *genesis.Genesis, r *roster.Roster) {
	fmt.Fprintf(out, "Network %x\n", g.ID())
	describeSizes(out, r)
	p := r.PolicyUnder(g)
	fmt.Fprintf(out, "  epochs of %v; schemes %v; sources of stamps: %d; rosters need %d of %d authorities\n",
		g.Epoch, p.Schemes, len(p.ActiveSources()), p.Quorum, len(p.Authorities))
	if p.Protocol > 0 {
		fmt.Fprintf(out, "  links must speak protocol %d or later\n", p.Protocol)
	}
	describeTrust(out, g, r)
}

// describeTrust says who can make an item popular under a roster.
func describeTrust(out io.Writer, g *genesis.Genesis, r *roster.Roster) {
	if r.Sizes.Validate(r.Len()) != nil {
		return // describeSizes has said so.
	}
	p, threshold := r.PolicyUnder(g), r.Sizes.Threshold()
	fmt.Fprintf(out, "  trusted alone: %v\n", p.Trusted())
	switch bar := rules.Bar(g, r, r); {
	case !slices.Contains(p.Schemes, "claim"):
		fmt.Fprintln(out, "  claims are not accepted, so mail that no source has stamped is not counted")
	case p.Trusts(genesis.AnyClaims):
		fmt.Fprintf(out, "  Warning: any %d members can make any item popular by claiming it\n", threshold)
	case bar > r.Len():
		fmt.Fprintf(out, "  Warning: claims make no item popular, only reported, since so small a sample cannot tell the %d who may lie from all; raise sample and rate_ppm\n", r.Len()/3)
	case bar > threshold:
		fmt.Fprintf(out, "  %d claims make an item popular, and %d may lie; from %d it is reported\n", bar, r.Len()/3, threshold)
	default:
		fmt.Fprintf(out, "  %d claims make an item popular, and %d may lie\n", threshold, r.Len()/3)
	}
	switch {
	case !slices.Contains(p.Schemes, "stamp"):
	case p.Trusts(genesis.OneSource):
		fmt.Fprintln(out, "  Warning: any one source can make any item popular by stamping it")
	default:
		fmt.Fprintf(out, "  a listing by stamps needs %d of the %d sources\n", rules.SourcesNeeded(g, r), len(p.ActiveSources()))
	}
}

// listKeys prints every key that a policy and a roster name.
func listKeys(out io.Writer, p *genesis.Policy, r *roster.Roster) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	if len(p.Authorities) > 0 {
		fmt.Fprintln(table, "\nAUTHORITY\tKEY")
	}
	for place, key := range p.Authorities {
		fmt.Fprintf(table, "%d\t%v\n", place, key)
	}
	if len(p.ActiveSources()) > 0 {
		fmt.Fprintln(table, "\nSOURCE\tKEY")
	}
	for place := range p.Sources {
		if key, active := p.Source(place); active {
			fmt.Fprintf(table, "%d\t%v\n", place, key)
		}
	}
	fmt.Fprintln(table, "\nPEER\tKEY\tADDRESS")
	for _, m := range r.Members() {
		fmt.Fprintf(table, "%d\t%v\t%q\n", m.ID, m.Key, m.Address)
	}
	return table.Flush()
}
