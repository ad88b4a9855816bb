package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/disk"
)

func newRoster() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "roster",
		Short: "Change who the peers are, or give the network a new seed",
		Long: `Anyone drafts the next version of the roster, a quorum of the authorities sign it, and
anyone submits it to one node, which spreads it. docs/signing-offline.md has the steps.`,
	}
	cmd.AddCommand(newRosterDraft(), newRosterShow(), newRosterSign(), newRosterMerge(), newRosterSubmit(), newRosterFetch())
	return cmd
}

func readRoster(path string) (*roster.Roster, error) {
	return disk.Load(path, roster.MaxSize, roster.Decode)
}

// maxCardsSize has room for a card from each of 400,000 founders.
const maxCardsSize = 512 << 20

// cardsPath returns where a draft's cards are: those of its new peers and new keys.
func cardsPath(draft string) string { return draft + ".cards" }

// writeDraft writes r, and beside it the cards that the authorities will ask for.
func writeDraft(path string, r, previous *roster.Roster, cards []card.Card) error {
	if err := card.CheckRoster(r, previous, cards); err != nil {
		return err
	}
	if len(cards) > 0 {
		if err := disk.Write(cardsPath(path), card.EncodeAll(cards), disk.Public); err != nil {
			return err
		}
	}
	return disk.Write(path, r.Encode(), disk.Public)
}

// withinFlag adds the flag from which a new version's first epoch follows.
func withinFlag(cmd *cobra.Command, within *time.Duration) {
	cmd.Flags().DurationVar(within, "within", time.Hour, "how long signing and submitting may take; the version takes effect 3 epochs after that")
}

// firstEpoch returns when a version that follows latest can start, if it is
// submitted within that long from now.
func firstEpoch(g *genesis.Genesis, latest *roster.Roster, within time.Duration) uint64 {
	return max(g.EpochAt(time.Now().Add(within))+roster.Notice, latest.FromEpoch+1)
}

// describeChanges prints what an authority must see before signing r.
func describeChanges(out io.Writer, g *genesis.Genesis, previous, r *roster.Roster) {
	fmt.Fprintf(out, "Roster %d (%.8x)\n", r.Version, r.ListDigest())
	describeSizes(out, r)
	fmt.Fprintf(out, "  takes effect in epoch %d, at %s; submit it before %s\n", r.FromEpoch,
		g.StartOf(r.FromEpoch).UTC().Format(time.RFC3339), g.StartOf(r.FromEpoch+1-roster.Notice).UTC().Format(time.RFC3339))
	if r.WritesOff {
		fmt.Fprintln(out, "  it is a write-off: if it lacks most members' keys it begins without waiting for them; sign only if those are not at work behind a cut")
	}
	describePolicyChanges(out, previous.PolicyUnder(g), r.PolicyUnder(g))
	describeTrust(out, g, r)
	for _, id := range previous.IDs() {
		if _, stays := r.Member(id); !stays {
			fmt.Fprintf(out, "  peer %d leaves\n", id)
		}
	}
	for _, m := range r.Members() {
		before, was := previous.Member(m.ID)
		if !was {
			fmt.Fprintf(out, "  peer %d joins at %q with key %v\n", m.ID, m.Address, m.Key)
		}
		if was && before.Address != m.Address {
			fmt.Fprintf(out, "  peer %d moves to %q\n", m.ID, m.Address)
		}
		if was && (before.Key != m.Key || before.VoteKey != m.VoteKey) {
			fmt.Fprintf(out, "  peer %d changes to key %v\n", m.ID, m.Key)
		}
	}
}
