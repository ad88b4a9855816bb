package cli

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/authority/remote"
	"tallyfold.org/tallyfold/internal/authority/service"
	"tallyfold.org/tallyfold/internal/network/card"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/disk"
)

func newApprove(dir *string) *cobra.Command {
	return &cobra.Command{
		Use:   "approve KEY...",
		Short: "Approve applicants, whose keys \"authority status\" lists",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if _, err := service.ReadConfig(*dir); err != nil {
				return err
			}
			for _, arg := range args {
				var key sig.PublicKey
				if err := key.UnmarshalText([]byte(arg)); err != nil {
					return err
				}
				if err := service.Approve(*dir, key); err != nil {
					return err
				}
				fmt.Fprintf(cmd.OutOrStdout(), "Approved %v.\n", key)
			}
			return nil
		},
	}
}

func newVote(dir *string) *cobra.Command {
	var withdraw bool
	cmd := &cobra.Command{
		Use:   "vote CHANGE SUBJECT",
		Short: "Vote for a change, which is made once a quorum of the authorities have",
		Long: `The changes are:

  expel ID                  remove a peer, which cannot return without an invitation
  expel KEY                 the same, even for one that was dropped long ago
  add-authority CARD        the quorum follows from the number of authorities
  remove-authority KEY
  add-source CARD
  retire-source KEY
  protocol NUMBER           the lowest protocol version that a link may speak
  quorum NUMBER             how many authorities must sign a version
  schemes NAME[,NAME]       the evidence to accept, the default first: claim, stamp
  trust NAME[,NAME]         whose word alone makes an item popular: any-claims, one-source, or none
  thresholds POPULAR[,RARE] as shares, such as 0.01,0.004; 0 is the default
  window TIME               for how long copies count together, from one epoch to 7d
  size NAME=NUMBER          another size; this vote stands for every version that it suits, until it is withdrawn

A CARD may stand for its KEY.`,
		Example: "  tallyfold authority vote add-authority card.json",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if _, err := service.ReadConfig(*dir); err != nil {
				return err
			}
			folder, err := remote.OpenFolder(*dir)
			if err != nil {
				return err
			}
			c, err := parseMotion(folder, change.Kind(args[0]), args[1])
			if err != nil {
				return err
			}
			if withdraw {
				return service.Withdraw(*dir, c)
			}
			latest := folder.Roster(0)
			if latest == nil {
				return errors.New("the first roster is not signed yet; vote once it is")
			}
			if c.Kind == change.RaiseProtocol {
				if err := checkProtocol(c.Number); err != nil {
					return err
				}
			}
			if err := change.NewBase(folder.Genesis, folder.Network, latest).CheckMotion(c); err != nil && c.Kind != change.Expel { // It may be one that was dropped.
				return err
			}
			if err := service.Vote(*dir, c); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Voted to %v. It takes the votes of %d authorities.\n", c, change.Quorum(folder.Policy()))
			return nil
		},
	}
	cmd.Flags().BoolVar(&withdraw, "withdraw", false, "take the vote back; a version that is begun within three epochs may still count it")
	return cmd
}

func parseMotion(folder *remote.Folder, kind change.Kind, subject string) (c change.Change, err error) {
	c.Kind = kind
	switch kind {
	case change.Expel:
		c.Key, err = keyOfPeer(folder, subject)
	case change.AddAuthority, change.RemoveAuthority:
		c.Key, err = keyOrCard(subject, card.Authority)
	case change.AddSource, change.RetireSource:
		c.Key, err = keyOrCard(subject, card.Source)
	case change.RaiseProtocol, change.SetQuorum:
		c.Number, err = strconv.Atoi(subject)
	case change.SetSchemes:
		c.Schemes = subject
	case change.SetTrust:
		c.Trust, err = genesis.ParseTrust(subject)
	case change.SetThresholds:
		popular, rare, _ := strings.Cut(subject, ",")
		if c.PopularPPM, err = parsePPM(popular); err == nil {
			c.RarePPM, err = parsePPM(cmp.Or(rare, "0"))
		}
	case "window":
		var length roster.WindowFlag
		if c.Kind, c.Size, err = change.SetSize, "window", length.Set(subject); err == nil {
			c.Number, err = windowSize(length, folder.Genesis.Epoch)
		}
	case change.SetSize:
		name, number, _ := strings.Cut(subject, "=")
		c.Size = name
		if c.Number, err = strconv.Atoi(number); err != nil {
			err = fmt.Errorf("%q should be NAME=NUMBER, such as jury_size=240", subject)
		}
	default:
		err = fmt.Errorf("there is no change %q; see `tallyfold authority vote --help`", kind)
	}
	return c, err
}

func parsePPM(text string) (int, error) {
	share, err := strconv.ParseFloat(text, 64)
	if err != nil || !(share >= 0 && share <= 1) {
		return 0, fmt.Errorf("%q is not a share, from 0 to 1", text)
	}
	return int(math.Round(share * roster.Million)), nil
}

func keyOfPeer(folder *remote.Folder, text string) (key sig.PublicKey, err error) {
	if key.UnmarshalText([]byte(text)) == nil {
		return key, nil
	}
	id, err := parsePeerID(text)
	if err != nil {
		return key, err
	}
	if chain := folder.Chain(); chain != nil {
		for _, r := range slices.Backward(chain.Versions()) {
			if key, enrolled := r.Key(id); enrolled {
				return key, nil
			}
		}
	}
	return key, errors.New("that peer is not on the latest rosters; if it was dropped before those, name its key")
}

func keyOrCard(text string, role card.Role) (key sig.PublicKey, err error) {
	if key.UnmarshalText([]byte(text)) == nil {
		return key, nil
	}
	c, err := disk.Load(text, card.MaxSize, card.Decode)
	if err == nil && c.Role != role {
		err = fmt.Errorf("the card's role is %s, not %s", c.Role, role)
	}
	return c.Key, err
}
