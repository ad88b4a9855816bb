package verify

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/count/bundle"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

func (v Verifier) report(r client.Report) (string, error) {
	if r.State != client.Saved || r.Inclusion == nil {
		return "", fmt.Errorf("the report is %.20q and has no receipts to check; fetch it again once it is saved", r.State)
	}
	item, err := parseItem(r.Scheme, r.Fingerprint)
	if err != nil {
		return "", err
	}
	view, err := v.view(r.ReportEpoch, r.Beacon)
	if err != nil {
		return "", err
	}
	report := evidence.Report{Item: item, Holder: roster.ID(r.Holder), Evidence: r.Evidence}
	if err := view.Rules.Check(report); err != nil {
		return "", err
	}
	root, err := included(report, r.Inclusion)
	if err != nil {
		return "", err
	}
	if err := receipted(view, item, root, r); err != nil {
		return "", err
	}
	return fmt.Sprintf("peer %d held %v, and its report was saved in epoch %d; %d of the %d members of committee %d signed that",
		r.Holder, item, r.ReportEpoch, len(r.Receipts), len(r.Committee), r.CommitteeIndex), nil
}

// included returns the root of the bundle that a report is shown to be in.
func included(report evidence.Report, in *client.Inclusion) (root [32]byte, err error) {
	if slices.ContainsFunc(slices.Concat(in.Digests, in.Path), func(h client.Hex) bool { return len(h) != sha256.Size }) {
		return root, fmt.Errorf("a hash in the inclusion is not %d bytes", sha256.Size)
	}
	if in.Index < 0 || in.Index >= in.Leaves || in.Leaves > bundle.MaxReports {
		return root, fmt.Errorf("no bundle has a leaf %d of %d", in.Index, in.Leaves)
	}
	digests := make([][32]byte, len(in.Digests))
	for i, d := range in.Digests {
		digests[i] = [32]byte(d)
	}
	if !slices.Contains(digests, report.Digest()) {
		return root, errors.New("the report is not among the inclusion's digests")
	}
	path := &wire.Receipts{Index: uint32(in.Index), Leaves: uint32(in.Leaves), Path: slices.Concat(in.Path...)}
	if root, err = bundle.RootOf(bundle.Leaf(report.Holder, digests), path); err != nil || !bytes.Equal(root[:], in.Root) {
		return root, errors.New("the Merkle path does not lead from the report to the root")
	}
	return root, nil
}

func receipted(v *role.View, item evidence.Item, root [32]byte, r client.Report) error {
	if r.Attempt < 0 || r.Attempt >= v.Attempts() {
		return fmt.Errorf("an item has no attempt %d", r.Attempt)
	}
	committee := v.Committee(item, r.Attempt)
	members := v.Layout.Members(committee)
	same := slices.EqualFunc(members, r.Committee, func(a roster.ID, b uint32) bool { return uint32(a) == b })
	if !same || uint32(committee) != r.CommitteeIndex {
		return fmt.Errorf("that is not the committee that the beacon draws under roster %d; if there is a later roster, try `tallyfold roster fetch`",
			v.Layout.Roster.Version)
	}
	signatures := make([]role.Signature, len(r.Receipts))
	for i, receipt := range r.Receipts {
		signatures[i] = role.Signature{Signer: roster.ID(receipt.Member), Bytes: receipt.Signature}
	}
	has := func(id roster.ID) bool { return slices.Contains(members, id) }
	body := bundle.ReceiptBody(v.Epoch, committee, root)
	return panel{"committee", has, v.Layout.Majority(committee), bundle.ReceiptDomain, body}.check(v, signatures)
}
