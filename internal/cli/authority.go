package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/samber/lo"
	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/authority/service"
	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
)

func newAuthority() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "authority",
		Short: "Run an authority, which admits and drops peers together with the others",
		Long: `The authorities' services agree on each roster version and sign it by themselves.
docs/authority.md has the steps, and the settings in authority.toml.`,
	}
	dir := cmd.PersistentFlags().String("dir", "authority", "the authority's folder")
	cmd.AddCommand(newAuthorityRun(dir), newInvite(dir), newApprove(dir), newVote(dir), newAuthorityStatus(dir), newAbsent(dir), newResume(dir))
	return cmd
}

func newAuthorityRun(dir *string) *cobra.Command {
	var network, metricsAddress string
	var allowFrom []string
	cmd := &cobra.Command{
		Use:   "run [--network FOLDER | --network LINK]",
		Short: "Run the authority's service, until SIGINT or SIGTERM",
		Long: `The first time, --network says which network to serve. A founder names the folder that
init wrote, and so agrees to sign its first roster: read "tallyfold roster show FOLDER"
beforehand, and compare the network's id with the other founders.
A later authority names the network's link, and has a vote once the others have added it.`,
		Args: cobra.NoArgs,
	}
	logging := newLogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		log := logging.open(cmd)
		signal.Ignore(syscall.SIGHUP) // Log rotation sends it, and so does a terminal that closes.
		if _, err := service.ReadConfig(*dir); err != nil {
			return err
		}
		if err := adoptNetwork(cmd.Context(), *dir, network); err != nil {
			return err
		}
		metrics, err := openMetrics(metricsAddress, allowFrom, log)
		if err != nil {
			return err
		}
		return service.Run(cmd.Context(), *dir, metrics, log)
	}
	metricsFlag(cmd, &metricsAddress, "127.0.0.1:7405")
	cmd.Flags().StringSliceVar(&allowFrom, "allow-from", nil, "the `networks` that may read the metrics, besides loopback")
	cmd.Flags().StringVar(&network, "network", "", "the folder that init wrote, or the network's link; ignored once the authority has a network and knows where another authority is")
	return cmd
}

func adoptNetwork(ctx context.Context, dir, network string) error {
	g, err := home.ReadGenesis(dir)
	switch {
	case err == nil && change.IsLink(network): // Installing writes genesis first and contacts last, and may have been stopped between.
		known, err := remote.OpenDirectory(dir, g)
		if err != nil {
			return err
		}
		if len(known.Contacts()) == 0 {
			return installFromLink(ctx, dir, network)
		}
		if f, err := remote.OpenFolder(dir); err == nil && len(known.Contacts()) == 1 && len(f.Policy().Authorities) > 1 { // It may know only itself.
			_ = installFromLink(ctx, dir, network) // If nobody answers it must still run, so that others can find it.
		}
		return nil
	case !errors.Is(err, fs.ErrNotExist):
		return err
	case network == "":
		return fmt.Errorf("%s belongs to no network yet; name one with --network", dir)
	case change.IsLink(network):
		return installFromLink(ctx, dir, network)
	}
	cards, err := disk.Load(cardsPath(home.RosterPath(network, 1)), maxCardsSize, card.DecodeAll)
	if err != nil {
		return err
	}
	return service.Adopt(dir, network, cards)
}

func installFromLink(ctx context.Context, dir, text string) error {
	link, err := change.ParseLink(text)
	if err != nil {
		return err
	}
	keys, err := keysUnlessFollower(dir)
	if err != nil {
		return err
	}
	stranger, err := sig.Generate(rand.Reader) // A follower calls as one.
	if err == nil {
		_, err = remote.Install(ctx, dir, lo.FirstOr(keys, stranger), link)
	}
	return err
}

func newInvite(dir *string) *cobra.Command {
	var (
		count int
		valid time.Duration
	)
	cmd := &cobra.Command{
		Use:   "invite",
		Short: "Print an invitation, with which one peer can join",
		Long: `Whoever has an invitation can use it, so pass it on in private, and only to somebody who
you believe runs one honest peer: nothing else keeps liars under a third.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config, err := service.ReadConfig(*dir)
			if err != nil {
				return err
			}
			folder, err := remote.OpenFolder(*dir)
			if err != nil {
				return err
			}
			keys, err := home.ReadKeys(*dir)
			if err != nil {
				return err
			}
			if !slices.Contains(folder.Policy().Authorities, keys[0].Public()) {
				return fmt.Errorf("the key in %s is not one of the network's authorities", *dir)
			}
			link := folder.Link()
			for range count {
				var secret [32]byte
				rand.Read(secret[:])
				link.Invitation = change.Invite(folder.Network, keys[0], secret, time.Now().Add(valid), config.Approve)
				if latest := folder.Roster(0); latest != nil {
					link.Invitation = link.Invitation.After(folder.Network, keys[0], latest.Version)
				}
				fmt.Fprintln(cmd.OutOrStdout(), link)
			}
			return nil
		},
	}
	cmd.Flags().IntVar(&count, "count", 1, "how many to print, one a line")
	cmd.Flags().DurationVar(&valid, "valid", 7*24*time.Hour, "for how long it can be used")
	return cmd
}
