package verify

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clearing"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/answer"
)

// clearing counts the pleas as a node would, in the last second for which the file says that they hold.
func (v Verifier) clearing(c client.ClearingCertificate) (string, error) {
	if !bytes.Equal(c.Network, v.network.ID[:]) {
		return "", fmt.Errorf("it is of network %.8x, and this is %.8x", []byte(c.Network), v.network.ID)
	}
	key, err := hex.DecodeString(c.Fingerprint)
	if err != nil || !c.Cleared {
		return "", errors.New("it does not say that a fingerprint is cleared")
	}
	under, err := v.under(c.RosterVersion)
	if err != nil {
		return "", err
	}
	if !v.genesis.StartOf(under.Roster.FromEpoch).Before(c.Until) {
		return "", fmt.Errorf("it ends before roster %d began", c.RosterVersion)
	}
	book := clearing.NewBook(clearing.NewVoices(v.genesis, v.rosters, under.Roster), c.Until.Add(-time.Second))
	for _, encoded := range c.Pleas {
		p, err := clearing.Read(v.network, encoded)
		if err == nil {
			err = book.Put(p)
		}
		if err != nil {
			return "", err
		}
	}
	a, until := book.Account(string(key)), c.Until.UTC().Format(time.RFC3339)
	if a.Until == 0 {
		return "", fmt.Errorf("%d members and %d authorities ask for that until %s, and it takes %d or %d",
			a.Asking.Members, a.Asking.Authorities, until, a.Voices.Needed.Members, a.Voices.Needed.Authorities)
	}
	askedLater := func(asker clearing.Asker) bool { return asker.Made >= c.Until.Unix() }
	if !a.Voices.Suffice(slices.DeleteFunc(slices.Clone(a.Askers), askedLater)) {
		return "", fmt.Errorf("too few of its requests were made before %s, so they never stood together", until)
	}
	for _, asker := range c.Askers { // Some may ask for less long.
		if asker.Until.Before(c.Until) {
			c.Until = asker.Until
		}
	}
	book.Advance(c.Until.Add(-time.Second))
	all := book.Account(string(key))
	unbacked, err := compareAskers(c, all)
	if err = cmp.Or(err, v.heldInItsTime(all)); err != nil {
		return "", err
	}
	var signers []string
	for _, p := range a.Proof {
		signers = append(signers, p.Signer.String())
	}
	if err := v.heldToItsEnd(all); err != nil && unbacked == 0 {
		return "", err
	} else if err != nil {
		return fmt.Sprintf("%x was cleared under roster %d, at the request of %s. Whether that outlasted the roster is NOT checked, since it names %d more askers without their pleas",
			key, c.RosterVersion, strings.Join(signers, ", "), unbacked), nil
	}
	since := "Only a node can tell whether any has since undone that"
	if v.now.Unix() >= a.Until {
		since = "That has expired"
	}
	if unbacked > 0 {
		since += fmt.Sprintf(". It names %d more askers without their pleas, and those are NOT checked", unbacked)
	}
	return fmt.Sprintf("%x is cleared until %s, under roster %d, at the request of %s. %s", key, until, c.RosterVersion, strings.Join(signers, ", "), since), nil
}

// compareAskers checks what a file says of its askers against the account of its pleas. It returns
// how many it names without a plea, as stored files do that have only as many as a clearing takes.
func compareAskers(c client.ClearingCertificate, a clearing.Account) (unbacked int, err error) {
	signed := answer.ClearingCertificate(c.Standing, [32]byte{}, a)
	for _, asker := range signed.Askers {
		if !slices.ContainsFunc(c.Askers, func(named client.Asker) bool {
			named.Made, named.Until = named.Made.UTC(), named.Until.UTC()
			return reflect.DeepEqual(named, asker)
		}) {
			return 0, errors.New("its askers, or their dates or reasons, are not those of its pleas")
		}
	}
	members, former, reason := 0, len(signed.Askers)-signed.Members-signed.Authorities, ""
	for _, asker := range c.Askers {
		if reason = cmp.Or(reason, asker.Reason); asker.Member != nil {
			members++
		}
	}
	if c.Members != members || c.Authorities != len(c.Askers)-members-former || c.Reason != reason || c.ClearingBar != signed.ClearingBar {
		return 0, errors.New("its numbers or its reason are not those of its askers")
	}
	return len(c.Askers) - len(signed.Askers), nil
}

// heldInItsTime refuses askers who were enough only under a version that had ended when they asked.
func (v Verifier) heldInItsTime(a clearing.Account) error {
	next := v.rosters.Version(a.Voices.Version + 1)
	for _, asker := range a.Askers {
		asked := v.genesis.EpochAt(time.Unix(asker.Made, 0))
		if next == nil || asked <= next.FromEpoch || !slices.Contains(a.Proof, asker.Plea) {
			continue
		}
		governing, known := v.governing(asked)
		if enough, err := v.sufficeUnder(governing, a.Askers); !known || !enough {
			return cmp.Or(err, fmt.Errorf("%v asked after roster %d had ended", asker.Plea.Signer, a.Voices.Version))
		}
	}
	return nil
}

// heldToItsEnd refuses askers who are too few now, or were when their requests expired.
func (v Verifier) heldToItsEnd(a clearing.Account) error {
	last, _ := v.governing(v.genesis.EpochAt(time.Unix(min(v.now.Unix(), a.Until-1), 0)))
	if last.Version <= a.Voices.Version {
		return nil
	}
	enough, err := v.sufficeUnder(last, a.Askers)
	if err == nil && !enough {
		return fmt.Errorf("its askers are too few under roster %d, which took effect before their requests expired", last.Version)
	}
	return err
}

func (v Verifier) sufficeUnder(r *roster.Roster, askers []clearing.Asker) (bool, error) {
	then, err := v.Present.From(r)
	return err == nil && clearing.NewVoices(v.genesis, then, r).Suffice(askers), err
}
