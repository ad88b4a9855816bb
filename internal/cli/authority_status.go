package cli

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/authority/service"
)

const cutOffWarning = "Under half of the peers have checked in lately, so the fault may be this authority's. It does not count this time as anyone's absence."

const needsWordWarning = "Over a third of the peers are silent or have been dropped. If they are only cut off, liars could be most of the rest, so this authority drops only a third. " +
	"If you know that they have gone for good, give `tallyfold authority absent --gone`."

const crowdedWarning = "This authority has too many connections, and is closing some. It counts this time as the absence only of peers that it cannot dial."

func newAuthorityStatus(dir *string) *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show the network's link, the other authorities, and what waits for the next version",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			status, err := service.Ask(cmd.Context(), *dir)
			if err != nil {
				return err
			}
			folder, err := remote.OpenFolder(*dir)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Link: %v\n", folder.Link())
			describeAuthority(cmd.OutOrStdout(), status)
			return nil
		},
	}
}

func describeAuthority(out io.Writer, status service.Status) {
	if status.Version == 0 && status.Copied {
		fmt.Fprintln(out, "It has no roster, and its folder or its key seems to have been restored or moved. It signs nothing until it has heard the others, if there are any, or has your word. See `tallyfold authority resume --help`.")
		return
	}
	if status.Version == 0 {
		fmt.Fprintln(out, "The first roster is not signed yet. It waits for a quorum of the authorities to run, or for all if there are under four.")
		return
	}
	fmt.Fprintf(out, "Roster %d has %d peers, of which %d are silent.\n", status.Version, status.Peers, len(status.Silent))
	fmt.Fprintf(out, "The next takes %d of %d authorities, and this one votes from %s.\n", status.Quorum, len(status.Authorities), status.NextVote.UTC().Format(time.RFC3339))
	if status.Voters < status.Quorum {
		fmt.Fprintf(out, "NO QUORUM: only %d can vote, so the roster cannot change. The network goes on under this one.\n", status.Voters)
	}
	if status.NotUpgraded > 0 {
		fmt.Fprintf(out, "Authorities that still run an earlier release: %d. Their votes do not count together with this one's.\n", status.NotUpgraded)
	}
	if status.Stuck != "" {
		fmt.Fprintf(out, "It cannot vote: %s\n", status.Stuck)
	}
	if status.Behind > 0 {
		fmt.Fprintf(out, "It signs nothing, since members have roster %d. Copy rosters/ from one that is up to date, and restart.\n", status.Behind)
	}
	for _, c := range status.SetAside {
		fmt.Fprintf(out, "Your vote to %v is set aside: it may have been carried or withdrawn since. Give it again, or with --withdraw.\n", c)
	}
	if status.NamesNoTrust {
		fmt.Fprintln(out, "The network has never named its trust, so upgraded nodes do not start. Give `tallyfold authority vote trust none`, or `one-source` if it has only one gateway.")
	}
	if status.CutOff {
		fmt.Fprintln(out, cutOffWarning)
	}
	if status.NeedsWord {
		fmt.Fprintln(out, needsWordWarning)
	}
	if status.Waking {
		fmt.Fprintln(out, "It does not vote yet: it cannot tell that its disk is the latest, and waits to hear the other authorities, or half of the members. See `tallyfold authority resume --help`.")
	}
	if status.Copied {
		fmt.Fprintln(out, "Its folder seems to have been restored or moved, and so may be an old copy.")
	}
	if status.LacksRecords {
		fmt.Fprintln(out, "It lacks a record, and votes on no joining or returning until another authority gives it. See `tallyfold authority resume --help`.")
	}
	if status.Crowded {
		fmt.Fprintln(out, crowdedWarning)
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nAUTHORITY\tLAST HEARD\tADMITTED ON ITS INVITATIONS")
	for _, a := range status.Authorities {
		heard := "never"
		if !a.HeardAt.IsZero() {
			heard = fmt.Sprint(time.Since(a.HeardAt).Round(time.Second), " ago")
		}
		fmt.Fprintf(table, "%v\t%s\t%d\n", a.Key, heard, a.Admitted)
	}
	table.Flush()
	if len(status.Pending) > 0 {
		fmt.Fprintln(table, "\nMOTION\tVOTES\tYOURS\tWHOSE")
	}
	for _, m := range status.Pending {
		yours := "no"
		if m.Own {
			yours = "yes"
		}
		// It is quoted, since a lying authority may have worded it.
		fmt.Fprintf(table, "%.100q\t%d of %d needed\t%s\t%.8s\n", m.Change, len(m.For), status.Quorum, yours, m.For)
	}
	table.Flush()
	for _, r := range status.Requests {
		fmt.Fprintf(out, "Asked: %v", r.Change)
		if r.Pass != nil {
			fmt.Fprintf(out, " at %q, invited by %.16s", r.Card.Address, r.Pass.Giver)
		}
		if r.NeedsApproval {
			fmt.Fprint(out, "; needs your approval")
		}
		fmt.Fprintln(out)
	}
}

func newResume(dir *string) *cobra.Command {
	return &cobra.Command{
		Use:   "resume",
		Short: "Have the running authority vote without waiting for the others, or for a lost record",
		Long: `After a reboot an authority waits until it has heard the others, since its disk may be a snapshot.
If there are none, or they were rebooted too, it waits for half of the members to check in.
One whose folder is a copy waits likewise; if that is the only authority, it waits for you.
Resume gives your word that the folder has every version and vote that it ever signed. If not,
this can split the network: first copy rosters/ from a member that is up to date, and restart.

It also gives up any record that the authority still lacks. All invitations from before the latest
version are then refused, and the peers that the lost one dropped need new ones.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if _, err := service.Ask(cmd.Context(), *dir); err != nil {
				return err
			}
			return service.Resume(*dir)
		},
	}
}

func newAbsent(dir *string) *cobra.Command {
	var gone bool
	cmd := &cobra.Command{
		Use:   "absent",
		Short: "List the peers that have stopped checking in",
		Long:  "Absent lists what this authority has seen. A peer is dropped when a quorum of them find it absent.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			status, err := service.Ask(cmd.Context(), *dir)
			if err != nil {
				return err
			}
			if status.CutOff {
				fmt.Fprintln(cmd.ErrOrStderr(), cutOffWarning)
			}
			if gone {
				return service.ConfirmGone(*dir)
			}
			if status.NeedsWord {
				fmt.Fprintln(cmd.ErrOrStderr(), needsWordWarning)
			}
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "PEER\tADDRESS\tSILENT FOR\tVOTE")
			for _, peer := range status.Silent {
				vote := "keep"
				if peer.Absent {
					vote = "drop"
				}
				fmt.Fprintf(table, "%d\t%q\t%v\t%s\n", peer.ID, peer.Address, peer.For.Round(time.Second), vote)
			}
			return table.Flush()
		},
	}
	cmd.Flags().BoolVar(&gone, "gone", false, "give your word that these peers, and any dropped before, have gone for good, even if they are over a third")
	return cmd
}
