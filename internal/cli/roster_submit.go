package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/home"
)

func newRosterSubmit() *cobra.Command {
	var dir string
	var api endpoint
	cmd := &cobra.Command{
		Use:   "submit FILE",
		Short: "Give a signed roster to a running node, which spreads it",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			r, err := readRoster(args[0])
			if err != nil {
				return err
			}
			node, err := api.connectIn(dir, nil)
			if err != nil {
				return err
			}
			accepted, err := node.AddRoster(cmd.Context(), r.Encode())
			if err != nil {
				return advise(err, api.address)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Roster %d was accepted, and takes effect in epoch %d.\n", accepted.Version, accepted.FromEpoch)
			return nil
		},
	}
	apiFlag(cmd, &api)
	cmd.Flags().StringVar(&dir, "dir", "", "give it to the node that runs in this `folder`")
	cmd.MarkFlagsMutuallyExclusive("api", "dir")
	return cmd
}

func newRosterFetch() *cobra.Command {
	var dir string
	var api endpoint
	cmd := &cobra.Command{
		Use:   "fetch --dir DIR",
		Short: "Bring a folder's rosters up to date from a running node",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			api = api.orFolders(cmd, dir)
			chain, err := fetchRosters(cmd.Context(), api, dir)
			if err != nil {
				return advise(err, api.address)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "The latest is %s.\n", home.RosterPath(dir, chain.Latest().Version))
			return nil
		},
	}
	requireString(cmd, &dir, "dir", "any folder of the network: a node's or an authority's")
	apiFlag(cmd, &api)
	return cmd
}

// orFolders returns the API of the node in dir, if that is a node's folder and no other API has been named.
func (e endpoint) orFolders(cmd *cobra.Command, dir string) endpoint {
	config, err := home.ReadConfig(dir)
	if err != nil || cmd.Flags().Changed("api") || e.address != home.DefaultAPI {
		return e
	}
	return e.in(dir, config)
}

// fetchRosters checks and stores the versions that the node at api has and dir lacks.
func fetchRosters(ctx context.Context, api endpoint, dir string) (*roster.Chain, error) {
	node, err := api.connect(nil)
	if err != nil {
		return nil, err
	}
	_, chain, err := home.ReadChain(dir)
	for err == nil {
		err = fetchNextRoster(ctx, node, dir, chain)
	}
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != http.StatusNotFound {
		return nil, err
	}
	// A node that is not ready says so with an error, and its status all the same.
	if status, _ := node.Status(ctx); status.RosterVersion > chain.Latest().Version {
		return nil, fmt.Errorf("the node no longer keeps version %d; bring %s up to date with `tallyfold install`, from the node's folder", chain.Latest().Version+1, dir)
	}
	return chain, nil
}

func fetchNextRoster(ctx context.Context, node *client.Client, dir string, chain *roster.Chain) error {
	data, err := node.Roster(ctx, chain.Latest().Version+1)
	if err != nil {
		return err
	}
	r, err := roster.Decode(data)
	if err != nil {
		return err
	}
	if err := chain.Add(r); err != nil {
		return err
	}
	return home.WriteChain(dir, chain)
}
