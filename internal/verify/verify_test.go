package verify_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/list"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/count/bundle"
	"tallyfold.org/tallyfold/internal/count/counttest"
	"tallyfold.org/tallyfold/internal/count/gossip"
	"tallyfold.org/tallyfold/internal/count/jury"
	"tallyfold.org/tallyfold/internal/count/proof"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/verify"
	"tallyfold.org/tallyfold/internal/wire"
)

const epoch = counttest.Epoch

// certificate lists item 1 with a bare majority. Its edition also has a call for item 2.
func certificate(w *counttest.World) client.Certificate {
	j := jury.Draw(w.View(0))
	entries := []proof.Entry{{Item: counttest.Item(1), CountedIn: epoch, Count: 4}, {Item: counttest.Item(2), CountedIn: epoch}}
	n := jury.Edition(&wire.Notice{Epoch: epoch, Slot: 3, Author: uint32(j.EditorOf(3))}, entries)
	digest := gossip.Digest(n)
	n.Signatures = role.PackSignatures(w.Signatures(jury.EditionDomain, digest[:], w.Members(j.Committees...)[:j.Majority()]...))
	return answer.Certificate(client.Standing{}, w.Net.ID, peer.Certificate{
		Entry:         list.Entry{Item: counttest.Item(1), Count: 4, CountedIn: epoch},
		RosterVersion: 1, Beacon: j.Beacon, Jurors: j.Size, Edition: n,
	})
}

// report is peer 2's of item 1, saved by a bare majority of its first fallback committee.
func report(w *counttest.World) client.Report {
	item := counttest.Item(1)
	b := counttest.Must(bundle.Parse(evidence.PackAll(w.Reports(item, epoch, 1, 2, 3))))
	committee := w.View(0).Committee(item, 1)
	r := peer.Report{
		State: peer.Saved, Epoch: epoch, Item: item, Holder: 2, Evidence: b.Reports[1].Evidence,
		Beacon: w.Beacon(epoch), Attempt: 1, CommitteeIndex: committee, Committee: w.Members(committee),
		Inclusion: peer.Inclusion{Digests: [][]byte{b.Digests[1][:]}, Index: 1, Leaves: 3, Path: bundle.Path(b.Inclusions()[1]), Root: b.Root[:]},
	}
	for _, s := range w.Signatures(bundle.ReceiptDomain, bundle.ReceiptBody(epoch, committee, b.Root), r.Committee[:3]...) {
		r.Receipts = append(r.Receipts, peer.Receipt{Member: s.Signer, Signature: s.Bytes})
	}
	return answer.Report(client.Standing{}, r)
}

func expect(t *testing.T, w *counttest.World, name string, file any, want string) {
	t.Helper()
	got, err := verify.New(w.Genesis, w.Chain).File(counttest.Must(json.Marshal(file)))
	if err != nil {
		got = err.Error()
	}
	if (err == nil) != (name == "untouched") || !strings.Contains(got, want) {
		t.Errorf("%s: got %q, want %q", name, got, want)
	}
}

func outsider(w *counttest.World, inside func(roster.ID) bool) uint32 {
	return uint32(slices.DeleteFunc(slices.Clone(w.Roster.IDs()), inside)[0])
}

func TestCertificates(t *testing.T) {
	w := counttest.New(t, 40)
	type file = client.Certificate
	for _, tc := range []struct {
		name   string
		tamper func(*file)
		want   string
	}{
		{"untouched", func(*file) {}, "4 holders, counted in epoch 5; 8 of the 15 jurors"},
		{"count", func(c *file) { c.Count++ }, "does not list"},
		{"counted in", func(c *file) { c.CountedIn-- }, "does not list"},
		{"scheme", func(c *file) { c.Scheme = "claim" }, "does not list"},
		{"a call", func(c *file) { c.Fingerprint, c.Count = c.Fingerprint[:31]+"2", 0 }, "does not list"},
		{"fingerprint", func(c *file) { c.Fingerprint = "zz" }, "not in hex"},
		{"network", func(c *file) { c.Network = counttest.Spoil(c.Network) }, "from network"},
		{"later roster", func(c *file) { c.RosterVersion++ }, "roster fetch"},
		{"earlier roster", func(c *file) { c.RosterVersion-- }, "roster 1 governs"},
		{"beacon", func(c *file) { c.Beacon = w.Beacon(epoch + 1) }, "beacon is not"},
		{"jury's size", func(c *file) { c.Jurors = 8 }, "has 15 jurors"},
		{"editor", func(c *file) { c.Edition.Editor++ }, "not the editor"},
		{"slot", func(c *file) { c.Edition.Slot += 5 }, "not for this edition"},
		{"entries", func(c *file) { c.Edition.Entries = counttest.Spoil(c.Edition.Entries) }, "not for this edition"},
		{"one vote short", func(c *file) { c.Edition.Votes = c.Edition.Votes[1:] }, "7 signatures, and a majority of the jury is 8"},
		{"a vote twice", func(c *file) { c.Edition.Votes[1] = c.Edition.Votes[0] }, "twice"},
		{"an outsider's vote", func(c *file) { c.Edition.Votes[0].Juror = outsider(w, jury.Draw(w.View(0)).Has) }, "not on the jury"},
	} {
		c := certificate(w)
		tc.tamper(&c)
		expect(t, w, tc.name, c, tc.want)
	}
}

func TestReports(t *testing.T) {
	w := counttest.New(t, 40)
	type file = client.Report
	for _, tc := range []struct {
		name   string
		tamper func(*file)
		want   string
	}{
		{"untouched", func(*file) {}, "3 of the 5 members"},
		{"pending", func(r *file) { r.State, r.Inclusion = client.Pending, nil }, "no receipts"},
		{"epoch", func(r *file) { r.ReportEpoch++ }, "beacon is not"},
		{"expired", func(r *file) { r.ReportEpoch, r.Beacon = epoch+2, w.Beacon(epoch+2) }, "does not count"},
		{"holder", func(r *file) { r.Holder++ }, "evidence is not signed"},
		{"other true evidence", func(r *file) { r.Evidence = w.Reports(counttest.Item(1), epoch-1, 2)[0].Evidence }, "not among"},
		{"short hash", func(r *file) { r.Inclusion.Digests[0] = nil }, "not 32 bytes"},
		{"path", func(r *file) { r.Inclusion.Path[0][0]++ }, "Merkle path"},
		{"index", func(r *file) { r.Inclusion.Index-- }, "Merkle path"},
		{"index out of range", func(r *file) { r.Inclusion.Index = -1 }, "no bundle has"},
		{"attempt", func(r *file) { r.Attempt = 0 }, "not the committee"},
		{"attempt out of range", func(r *file) { r.Attempt = role.MaxAttempts }, "no attempt"},
		{"committee", func(r *file) { r.Committee = r.Committee[:3] }, "not the committee"},
		{"signature", func(r *file) { r.Receipts[2].Signature[40]++ }, "not for this receipt"},
		{"one receipt short", func(r *file) { r.Receipts = r.Receipts[1:] }, "2 signatures, and a majority of the committee is 3"},
		{"a receipt twice", func(r *file) { r.Receipts[1] = r.Receipts[0] }, "twice"},
		{"a stranger's receipt", func(r *file) { r.Receipts[0].Member = 40 }, "not on the committee"},
	} {
		r := report(w)
		tc.tamper(&r)
		expect(t, w, tc.name, r, tc.want)
	}
	expect(t, w, "another answer", client.Item{}, "neither")
}

func FuzzFile(f *testing.F) {
	w := counttest.New(f, 40)
	v, signed := verify.New(w.Genesis, w.Chain), map[string]bool{}
	for _, file := range []any{certificate(w), report(w)} {
		data := counttest.Must(json.Marshal(file))
		signed[counttest.Must(v.File(data))] = true
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if shown, err := v.File(data); err == nil && !signed[shown] {
			t.Fatalf("a file shows what nobody signed: %s", shown)
		}
	})
}
