package verify

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/clearing"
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
	var signers []string
	for _, p := range a.Proof {
		signers = append(signers, p.Signer.String())
	}
	since := "Only a node can tell whether any has since undone that"
	if !v.now.Before(c.Until) {
		since = "That has expired"
	}
	return fmt.Sprintf("%x is cleared until %s, under roster %d, at the request of %s. %s", key, until, c.RosterVersion, strings.Join(signers, ", "), since), nil
}
