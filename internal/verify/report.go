package verify

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

func (v Verifier) report(r client.Report) (string, error) {
	if r.State != client.Saved || r.Inclusion == nil {
		return "", fmt.Errorf("the report is %.20q and has no receipts to check; fetch it again once it is saved", r.State)
	}
	item, err := parseItem(r.Scheme, r.Fingerprint)
	if err != nil {
		return "", err
	}
	version, err := v.under(r.RosterVersion)
	if err != nil {
		return "", err
	}
	report := evidence.Report{Item: item, Holder: roster.ID(r.Holder), Evidence: r.Evidence}
	if err := version.CheckEvidence(report); err != nil {
		return "", err
	}
	if dated := version.EpochOf(report); dated != r.ReportEpoch {
		return "", fmt.Errorf("the evidence is of epoch %d, not %d", dated, r.ReportEpoch)
	}
	inclusion, err := included(report, r.Inclusion)
	if err != nil {
		return "", err
	}
	if !inclusion.Saves(r.Attempt, report.Digest()) {
		return "", errors.New("the item's twin has only a copy of the report, and has not pledged to pass it home")
	}
	if err := receipted(version, item, inclusion, r); err != nil {
		return "", err
	}
	return fmt.Sprintf("peer %d held %v in epoch %d, and its report was saved; %d of the %d members of committee %d signed that",
		r.Holder, item, r.ReportEpoch, len(r.Receipts), len(r.Committee), r.CommitteeIndex), nil
}

// included returns the inclusion, if it leads from the report to the root that it names.
func included(report evidence.Report, file *client.Inclusion) (rules.Inclusion, error) {
	in := rules.Inclusion{Holder: report.Holder, Index: file.Index, Leaves: file.Leaves}
	if slices.ContainsFunc(slices.Concat(file.Digests, file.Path), func(h client.Hex) bool { return len(h) != sha256.Size }) {
		return in, fmt.Errorf("a hash in the inclusion is not %d bytes", sha256.Size)
	}
	for _, digest := range file.Digests {
		in.Digests = append(in.Digests, [32]byte(digest))
	}
	for _, hash := range file.Path {
		in.Path = append(in.Path, hash)
	}
	if !slices.Contains(in.Digests, report.Digest()) {
		return in, errors.New("the report is not among the inclusion's digests")
	}
	root, err := in.Root()
	if err != nil {
		return in, fmt.Errorf("the Merkle path does not lead to a root: %w", err)
	}
	if !bytes.Equal(root[:], file.Root) {
		return in, errors.New("the Merkle path does not lead from the report to the root")
	}
	return in, nil
}

// receipted checks that a majority of one of the item's committees signed the inclusion's root.
func receipted(version *rules.Version, item evidence.Item, in rules.Inclusion, r client.Report) error {
	assigned := version.Assign(item)
	if r.Attempt < 0 || r.Attempt >= assigned.Choices() {
		return fmt.Errorf("an item has no attempt %d", r.Attempt)
	}
	committee := assigned.Committee(r.Attempt)
	if uint32(committee) != r.CommitteeIndex || !sameIDs(version.Layout.Members(committee), r.Committee) {
		return fmt.Errorf("that is not the committee that roster %d gives the item", r.RosterVersion)
	}
	receipt := rules.Receipt{Epoch: r.ReportEpoch, Committee: committee, Inclusion: in}
	for _, signed := range r.Receipts {
		receipt.Signatures = append(receipt.Signatures, rules.Signature{Member: roster.ID(signed.Member), Bytes: signed.Signature})
	}
	_, err := version.VerifyReceipt(receipt)
	return err
}
