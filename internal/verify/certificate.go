package verify

import (
	"bytes"
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/count/gossip"
	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

func (v Verifier) certificate(c client.Certificate) (string, error) {
	item, err := parseItem(c.Scheme, c.Fingerprint)
	if err != nil {
		return "", err
	}
	j, err := v.jury(c)
	if err != nil {
		return "", err
	}
	if err := certified(j, c.Edition); err != nil {
		return "", err
	}
	if err := listed(j, item, c); err != nil {
		return "", err
	}
	return fmt.Sprintf("%v was listed with %d holders, counted in epoch %d; %d of the %d jurors of epoch %d signed that",
		item, c.Count, c.CountedIn, len(c.Edition.Votes), j.Size, j.Epoch), nil
}

// jury draws the one that the certificate should be from.
func (v Verifier) jury(c client.Certificate) (*jury.Jury, error) {
	epoch, rosters := c.Edition.Epoch, v.kit.Rosters
	switch version := rosters.At(epoch).Version; {
	case !bytes.Equal(c.Network, v.kit.Network.ID[:]):
		return nil, fmt.Errorf("it is from network %.8x, not %.8x", []byte(c.Network), v.kit.Network.ID)
	case c.RosterVersion > rosters.Latest().Version:
		return nil, fmt.Errorf("it needs roster %d, which is not here; try `tallyfold roster fetch`", c.RosterVersion)
	case c.RosterVersion != version:
		return nil, fmt.Errorf("it names roster %d, but roster %d governs epoch %d", c.RosterVersion, version, epoch)
	}
	view, err := v.view(epoch, c.Beacon)
	if err != nil {
		return nil, err
	}
	j := jury.Draw(view)
	if c.Jurors != j.Size {
		return nil, fmt.Errorf("the jury of epoch %d has %d jurors, not %d", epoch, j.Size, c.Jurors)
	}
	return j, nil
}

func certified(j *jury.Jury, e client.Edition) error {
	if int64(e.Slot) >= int64(j.Slots()) || j.EditorOf(e.Slot) != roster.ID(e.Editor) {
		return fmt.Errorf("peer %d is not the editor of slot %d in epoch %d", e.Editor, e.Slot, e.Epoch)
	}
	digest := gossip.Digest(&wire.Notice{Epoch: e.Epoch, Topic: wire.Topic_TOPIC_EDITIONS, Slot: e.Slot, Author: e.Editor, Body: e.Entries})
	signatures := make([]role.Signature, len(e.Votes))
	for i, vote := range e.Votes {
		signatures[i] = role.Signature{Signer: roster.ID(vote.Juror), Bytes: vote.Signature}
	}
	return panel{"jury", j.Has, j.Majority(), jury.EditionDomain, digest[:]}.check(j.View, signatures)
}

func listed(j *jury.Jury, item evidence.Item, c client.Certificate) error {
	entries, err := proof.UnpackEntries(c.Edition.Entries)
	if err != nil {
		return fmt.Errorf("the edition's entries: %w", err)
	}
	// An entry with no count is a call for reports, not a listing.
	if c.Count == 0 || !j.Hears(c.CountedIn) || !slices.ContainsFunc(entries, func(e proof.Entry) bool {
		return e.Item == item && e.Count == c.Count && e.CountedIn == c.CountedIn
	}) {
		return fmt.Errorf("the edition does not list %v with %d holders in epoch %d", item, c.Count, c.CountedIn)
	}
	return nil
}
