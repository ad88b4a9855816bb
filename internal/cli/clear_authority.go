package cli

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clearing"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/node/pleas"
)

// clearAsAuthority signs with the key in dir, and gives the plea to a member. The authority's service plays no part.
func clearAsAuthority(cmd *cobra.Command, a *asker, dir string, changes []clearing.Change) error {
	node, err := a.connect()
	if err != nil {
		return err
	}
	plea, err := pleadAsAuthority(cmd.Context(), node, dir, changes)
	if err != nil {
		return advise(err, a.api.address)
	}
	if len(changes) == 0 {
		_, err := ask(cmd, a, func(ctx context.Context, c *client.Client) (client.Clearings, error) { return c.ClearingsAsked(ctx) },
			func(w io.Writer, _ client.Clearings) {
				fmt.Fprintf(w, "Requests given again: %d.\n", len(plea.Requests))
			})
		return err
	}
	for _, change := range changes {
		if _, err := ask(cmd, a, func(ctx context.Context, c *client.Client) (client.ClearingCertificate, error) {
			return c.Clearing(ctx, hex.EncodeToString([]byte(change.Keys[0])))
		}, showAsked(change)); err != nil {
			return err
		}
	}
	return nil
}

func pleadAsAuthority(ctx context.Context, node *client.Client, dir string, changes []clearing.Change) (*clearing.Plea, error) {
	author, err := authorIn(ctx, node, dir)
	if err != nil {
		return nil, err
	}
	// Of two commands at once, the second would sign the first one's request away. The service holds the folder's usual lock.
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX); err != nil {
		return nil, fmt.Errorf("locking %s: %w", dir, err)
	}
	kept, err := pleas.ReadOwn(dir, author.Network)
	if err != nil {
		return nil, err
	}
	spread, err := spreadPlea(ctx, node, author)
	if err != nil {
		return nil, err
	}
	if kept != nil && kept.Signer != author.Signer { // It is a predecessor's, whose requests this one takes over.
		kept, changes = nil, append(kept.Again(time.Now()), changes...)
	}
	next, err := author.Revise(clearing.Later(kept, spread), time.Now(), changes...)
	if err != nil {
		return nil, err
	}
	if _, err := node.AddPlea(ctx, next.Bytes()); err != nil {
		return nil, err
	}
	return next, pleas.WriteOwn(dir, next)
}

func authorIn(ctx context.Context, node *client.Client, dir string) (clearing.Author, error) {
	if _, err := home.ReadConfig(dir); err == nil {
		return clearing.Author{}, fmt.Errorf("%s is a node's folder; give --authority the authority's, or leave it out to ask as a member", dir)
	}
	keys, err := home.ReadKeys(dir)
	if err != nil {
		return clearing.Author{}, err
	}
	g, err := home.ReadGenesis(dir)
	if err != nil {
		return clearing.Author{}, err
	}
	status, err := node.Status(ctx)
	return clearing.Author{
		Network: sig.NewNetwork(g.ID()), Signer: clearing.Signer{Authority: keys[0].Public()}, Key: keys[0], Roster: status.RosterVersion,
	}, err
}

// spreadPlea returns the authority's plea as the network has it, or nil. Its folder may be an old copy.
func spreadPlea(ctx context.Context, node *client.Client, author clearing.Author) (*clearing.Plea, error) {
	encoded, err := node.Plea(ctx, author.Signer.Authority.String())
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == http.StatusNotFound {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	p, err := clearing.Read(author.Network, encoded)
	if err != nil || p.Signer != author.Signer || p.Key != author.Key.Public() {
		return nil, errors.New("the node gave a plea that this authority never signed; ask through another member")
	}
	return p, nil
}
