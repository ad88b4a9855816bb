package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/network/founding"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/answer"
	"tallyfold.org/tallyfold/internal/node/home"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// A node has a certificate and a receipt of each of 40 versions, but is away while versions 13 to 29 are the latest.
func TestEvidenceOutlastsItsRosterVersion(t *testing.T) {
	g := &genesis.Genesis{Start: time.Now().Add(-24 * time.Hour).Truncate(time.Second), Epoch: time.Minute, Policy: genesis.Policy{Schemes: []string{"stamp"}}}
	founded := rulestest.Must(founding.New(strings.NewReader(strings.Repeat("a network of five", 99)), g, roster.DefaultSizes(5, 0, 0), 5, nil))
	w := &rulestest.Network{Version: rules.New(founded.Genesis, sig.NewNetwork(founded.Genesis.ID()), founded.Roster), Founded: founded}
	dir, chain := t.TempDir(), rulestest.Must(roster.NewChain(w.Genesis, w.Network, w.Roster))
	rulestest.Must(0, home.WriteGenesis(dir, w.Genesis))
	keep := func(kind string, file any) {
		rulestest.Must(0, os.WriteFile(filepath.Join(dir, fmt.Sprint(kind, w.Roster.Version)), rulestest.Must(json.Marshal(file)), 0o644))
	}
	for version := uint64(1); version <= 40; version++ {
		if version < 13 || version > 29 {
			rulestest.Must(0, home.WriteChain(dir, chain))
		}
		epoch, item := w.Roster.FromEpoch, rulestest.Item(1)
		entry, report := rules.Entry{Item: item, CountedIn: epoch, Count: 4}, w.Report(item, 2, epoch)
		update, receipt := w.Update(w.Proposal(w.Genesis.StartOf(epoch), entry)).Update(), w.Receipt(report)
		keep("certificate", answer.Certificate(client.Standing{}, w.Network.ID, rules.Bars{}, peer.Certificate{Entry: entry, Update: update, Jury: w.Juries(epoch)[0]}))
		keep("receipt", answer.Report(client.Standing{}, peer.Report{
			Report: report, State: peer.Saved, Epoch: epoch, RosterVersion: version, Committee: w.Layout.Members(0), Receipt: &receipt,
		}))
		w = w.Next(epoch + 4)
		rulestest.Must(0, chain.Add(w.Roster))
	}
	for version, want := range map[int]string{1: "Valid", 7: "Valid", 11: "Valid", 12: "has not kept", 20: "has not kept", 23: "Valid", 32: "Valid", 40: "Valid"} {
		for _, kind := range []string{"certificate", "receipt"} {
			output, _ := exec.Command("tallyfold", "verify", "--dir", dir, filepath.Join(dir, fmt.Sprint(kind, version))).CombinedOutput()
			if !strings.Contains(string(output), want) {
				t.Errorf("a %s of version %d: got %q, want %q", kind, version, output, want)
			}
		}
	}
}

// Peer 2 changes its key in version 2, whose committee saves a claim that it made before.
func TestAClaimUnderAReplacedKeyPassesInAllLaterVersions(t *testing.T) {
	g := &genesis.Genesis{Start: time.Now().Add(-24 * time.Hour).Truncate(time.Second), Epoch: time.Minute, Policy: genesis.Policy{Schemes: []string{"claim"}}}
	founded := rulestest.Must(founding.New(strings.NewReader(strings.Repeat("a network of five", 99)), g, roster.DefaultSizes(5, 0, 0), 5, nil))
	w := &rulestest.Network{Version: rules.New(founded.Genesis, sig.NewNetwork(founded.Genesis.ID()), founded.Roster), Founded: founded}
	dir, chain := t.TempDir(), rulestest.Must(roster.NewChain(w.Genesis, w.Network, w.Roster))
	rulestest.Must(0, home.WriteGenesis(dir, w.Genesis))

	report, key := w.Report(rulestest.ItemOf(evidence.Claim, 1), 2, 4), sig.FromSeed([32]byte{1})
	w = w.Next(5, func(d *roster.Draft) { rulestest.Must(0, d.Rekey(2, key.Public(), w.Network.VoteKey(key))) })
	batch := rulestest.Must(rules.NewBatch([]evidence.Report{report}))
	receipt, path := rules.Receipt{Epoch: 4, Inclusion: batch.Inclusions()[0]}, filepath.Join(dir, "receipt")
	for _, member := range []roster.ID{0, 1, 3} {
		receipt.Signatures = append(receipt.Signatures, w.Sign(member, 4, batch))
	}
	saved := peer.Report{Report: report, State: peer.Saved, Epoch: 4, RosterVersion: 2, Committee: w.Layout.Members(0), Receipt: &receipt}
	rulestest.Must(0, os.WriteFile(path, rulestest.Must(json.Marshal(answer.Report(client.Standing{}, saved))), 0o644))

	for ; w.Roster.Version < 2*roster.Kept; w = w.Next(w.Roster.FromEpoch + 4) {
		rulestest.Must(0, chain.Add(w.Roster))
		rulestest.Must(0, home.WriteChain(dir, chain))
		if output, _ := exec.Command("tallyfold", "verify", "--dir", dir, path).CombinedOutput(); !strings.Contains(string(output), "Valid") {
			t.Errorf("while version %d is the latest: %s", w.Roster.Version, output)
		}
	}
}

// One of seven leaves, and a newcomer joins four epochs later. For a while, four claims are then only reported.
func TestACertificateKeepsItsStatusInAllLaterVersions(t *testing.T) {
	policy := genesis.Policy{Schemes: []string{"claim"}, Distrusts: genesis.Anyone}
	g := &genesis.Genesis{Start: time.Now().Add(-24 * time.Hour).Truncate(time.Second), Epoch: time.Minute, Policy: policy}
	founded := rulestest.Must(founding.New(strings.NewReader(strings.Repeat("one network of seven ", 99)), g, roster.DefaultSizes(7, 0, 0), 7, nil))
	first := &rulestest.Network{Version: rules.New(founded.Genesis, sig.NewNetwork(founded.Genesis.ID()), founded.Roster), Founded: founded}
	second, key := first.Next(20, func(d *roster.Draft) { rulestest.Must(0, d.Leave(6)) }), sig.FromSeed([32]byte{1})
	w := second.Next(24, func(d *roster.Draft) { d.Join(key.Public(), first.Network.VoteKey(key), "new.invalid:7400") })
	founded.Keys = append(founded.Keys, key)
	dir, chain := t.TempDir(), rulestest.Must(roster.NewChain(w.Genesis, w.Network, first.Roster, second.Roster))
	rulestest.Must(0, home.WriteGenesis(dir, w.Genesis))

	entry := rules.Entry{Item: rulestest.ItemOf(evidence.Claim, 1), CountedIn: 25, Count: 4}
	update := w.Update(w.Proposal(w.Genesis.StartOf(25), entry)).Update()
	file := answer.Certificate(client.Standing{}, w.Network.ID, rules.Bars{}, peer.Certificate{Entry: entry, Update: update, Jury: w.Juries(25)[0]})
	for ; w.Roster.Version < 2*roster.Kept; w = w.Next(w.Roster.FromEpoch + 20) {
		rulestest.Must(0, chain.Add(w.Roster))
		rulestest.Must(0, home.WriteChain(dir, chain))
		for status, want := range map[string]string{client.Reported: "Valid", client.Popular: "is reported"} {
			path := filepath.Join(dir, status)
			file.Status = status
			rulestest.Must(0, os.WriteFile(path, rulestest.Must(json.Marshal(file)), 0o644))
			if output, _ := exec.Command("tallyfold", "verify", "--dir", dir, path).CombinedOutput(); !strings.Contains(string(output), want) {
				t.Errorf("while version %d is the latest, a file that says %s gives: %s", w.Roster.Version, status, output)
			}
		}
	}
}
