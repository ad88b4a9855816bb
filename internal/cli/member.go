package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/disk"
	"tallyfold.org/tallyfold/internal/node/home"
)

// member is a peer that has something to ask of the authorities.
type member struct {
	roster.Member
	*cobra.Command
	folder *remote.Folder
	key    *sig.PrivateKey
}

// forMember completes a command that acts for the peer in --dir.
func forMember(cmd *cobra.Command, run func(m member, args []string) error) *cobra.Command {
	dir := cmd.Flags().String("dir", "node", "the node's folder")
	cmd.Long += "\n\nIt waits for the roster version that makes the change. If it is interrupted, it takes the request back,\nthough a vote that has begun may still grant it."
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		m := member{Command: cmd}
		keys, err := home.ReadKeys(*dir)
		if err != nil {
			return err
		}
		if m.folder, err = remote.OpenFolder(*dir); err != nil {
			return err
		}
		if m.folder.Roster(0) == nil || len(m.folder.Directory.Contacts()) == 0 {
			return fmt.Errorf("%s knows of no authority's service; give it the network's link with `tallyfold install`, or ask an authority to draft the change", *dir)
		}
		if m.Member, m.key = remote.Place(m.folder.Chain(), keys); m.key == nil {
			return fmt.Errorf("no key in %s is a peer's", *dir)
		}
		return run(m, args)
	}
	return cmd
}

// ask returns the first version in which the peer's line is as wanted. Of one that has left, the line is zero.
func (m member) ask(c change.Change, wanted func(roster.Member) bool) (*roster.Roster, error) {
	c.Key = m.Key
	granted := func(r *roster.Roster) bool {
		line, _ := r.Member(m.ID)
		if _, back := r.Find(m.Key); back && line == (roster.Member{}) { // It was dropped, and has returned with a new id.
			return false
		}
		return wanted(line)
	}
	err := m.folder.Ask(m.Context(), remote.Petition{Key: m.key, Request: &c, Granted: granted, Progress: progressTo(m.OutOrStdout())})
	if err != nil && m.Context().Err() != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(m.Context()), remote.Timeout)
		defer cancel()
		m.folder.Withdraw(ctx, m.key)
		err = errors.New("stopped, and the request is taken back. A vote that has begun may still grant it; `tallyfold doctor` will show that, and the same command then finishes the change")
	}
	return m.folder.Roster(0), err
}

// addressBefore returns the peer's latest address that is not this one, or this one if the kept versions have no other.
func (m member) addressBefore(address string) string {
	for _, r := range slices.Backward(m.folder.Chain().Versions()) {
		if line, enrolled := r.Member(m.ID); enrolled && line.Address != address {
			return line.Address
		}
	}
	return address
}

// writeCard keeps card.json true. A later `join` takes its address from that, and offline authorities its key too.
func (m member) writeCard(key *sig.PrivateKey, address string) error {
	c, err := card.New(key, card.Peer, address)
	if err != nil {
		return err
	}
	return disk.Write(cardPath(m.folder.Dir), c.Encode(), disk.Public)
}

func (m member) timeOf(epoch uint64) string {
	return m.folder.Genesis.StartOf(epoch).UTC().Format(time.RFC3339)
}

// epochsAfterLeaving is how long a peer that has left still holds others' reports.
const epochsAfterLeaving = 3

func newLeave() *cobra.Command {
	cmd := &cobra.Command{Use: "leave", Short: "Leave the network", Long: "Leave takes this peer off the roster. Coming back takes a new invitation.", Args: cobra.NoArgs}
	return forMember(cmd, func(m member, _ []string) error {
		r, err := m.ask(change.Change{Kind: change.Leave}, func(line roster.Member) bool { return line == roster.Member{} })
		if err == nil {
			fmt.Fprintf(m.OutOrStdout(), "Peer %d leaves in %s. It holds others' reports, so keep it running until %s. Then destroy its key, and go on with `tallyfold setup --alone`.\n", m.ID, describeStart(m.folder, r), m.timeOf(r.FromEpoch+epochsAfterLeaving))
		}
		return err
	})
}

func newMove() *cobra.Command {
	cmd := &cobra.Command{Use: "move HOST:PORT", Short: "Change the address at which other peers reach this one", Long: "Move changes this peer's address in the roster, and listen in node.toml to suit.", Args: cobra.ExactArgs(1)}
	listen := cmd.Flags().String("listen", "", "where the node is to accept links (default: as now, but on the new port)")
	return forMember(cmd, func(m member, args []string) error {
		_, err := home.ReadConfig(m.folder.Dir)
		if err := errors.Join(err, card.CheckAddress(args[0])); err != nil {
			return err
		}
		r, err := m.ask(change.Change{Kind: change.Move, Address: args[0]}, func(line roster.Member) bool { return line.Address == args[0] })
		if err != nil {
			return err
		}
		fmt.Fprintf(m.OutOrStdout(), "Peer %d is at %s from %s.\n", m.ID, args[0], describeStart(m.folder, r))
		if err := m.writeCard(m.key, args[0]); err != nil {
			return err
		}
		config, err := home.ReadConfig(m.folder.Dir) // It may have been edited during the wait.
		if err != nil {
			return fmt.Errorf("%w; mend that, and give this command again", err)
		}
		was := config.Listen
		if config.Listen = cmp.Or(*listen, listenAfterMove(was, m.addressBefore(args[0]), args[0])); config.Listen == was {
			return nil
		}
		fmt.Fprintf(m.OutOrStdout(), "To listen on %s, restart it between %s and %s, when its neighbours try both addresses.\n", config.Listen, m.timeOf(r.FromEpoch-1), m.timeOf(r.FromEpoch+1))
		return home.WriteConfig(m.folder.Dir, config)
	})
}

func newRekey() *cobra.Command {
	cmd := &cobra.Command{Use: "rekey", Short: "Change this peer's key", Long: "Rekey makes a new key, and has it put in the roster. A running node switches by itself.", Args: cobra.NoArgs}
	return forMember(cmd, func(m member, _ []string) error {
		pending := filepath.Join(m.folder.Dir, rekeyFile)
		if was, err := disk.Load(pending, card.MaxSize, decodePublicKey); err == nil && was != m.Key && m.holds(was) {
			fmt.Fprintln(m.OutOrStdout(), "This finishes a rekey that was interrupted. For yet another key, give it again.")
			return m.finishRekey(was, m.Key)
		}
		key, err := sig.Generate(rand.Reader)
		if err != nil {
			return err
		}
		c, err := card.New(key, card.Peer, m.Address)
		if err != nil {
			return err
		}
		if err := errors.Join(home.WriteKey(m.folder.Dir, key), disk.Write(pending, []byte(m.Key.String()), disk.Public)); err != nil {
			return err
		}
		// The request of an earlier, interrupted run may be granted instead.
		r, err := m.ask(change.NewRekey(m.folder.Network, m.Key, key, c), func(line roster.Member) bool { return line.Key != m.Key && m.holds(line.Key) })
		if err != nil {
			return err
		}
		granted, _ := r.Key(m.ID)
		return m.finishRekey(m.Key, granted)
	})
}

// rekeyFile has the key that is being replaced, until the operator has been told when to delete it.
const rekeyFile = "rekeying"

func decodePublicKey(text []byte) (key sig.PublicKey, err error) {
	err = key.UnmarshalText(text)
	return key, err
}

func (m member) holds(key sig.PublicKey) bool {
	_, err := os.Stat(home.KeyPath(m.folder.Dir, key))
	return err == nil
}

func (m member) finishRekey(was, is sig.PublicKey) error {
	versions := m.folder.Chain().Versions()
	r := versions[slices.IndexFunc(versions, func(r *roster.Roster) bool { key, _ := r.Key(m.ID); return key == is })]
	keys, err := home.ReadKeys(m.folder.Dir)
	if err != nil {
		return err
	}
	line, key := remote.Place(m.folder.Chain(), keys)
	if err := m.writeCard(key, line.Address); err != nil {
		return err
	}
	fmt.Fprintf(m.OutOrStdout(), "Peer %d has key %v from %s. Delete %s after %s.\n", m.ID, is, describeStart(m.folder, r), home.KeyPath(m.folder.Dir, was), m.timeOf(r.FromEpoch+4))
	return os.Remove(filepath.Join(m.folder.Dir, rekeyFile))
}
