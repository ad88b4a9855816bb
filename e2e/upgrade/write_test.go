package upgrade

// This file writes the golden folders.

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyfold.org/tallyfold/client"
)

var write = flag.String("write", "", "write golden folders with the programs of this `commit`")

// What the golden network has been through.
var (
	lapsed = []message{{"long ago", "stamp"}, {"long ago", "claim"}}
	listed = []message{{"a campaign", "stamp"}, {"another", "stamp"}, {"a campaign", "claim"}}
	// nearly are saved, and are one holder short of a listing.
	nearly = []message{{"nearly", "stamp"}, {"nearly", "claim"}}
	// unsent are on peer 0's disk alone.
	unsent = []message{{"unsent", "stamp"}, {"unsent", "claim"}}

	listedHolders, nearlyHolders = []int{0, 1, 2, 5}, []int{0, 1, 4}
	// Each of these has its own allow list and senders.
	relays  = []machine{peers[0], follower}
	nodes   = append(slices.Clone(peers), follower)
	allowed = message{"a newsletter", "stamp"}
)

const answersFile = "answers.json"

// answers is what the golden network said before it was killed.
type answers struct {
	Killed       time.Time
	Epoch        uint64
	Reports      []client.Report
	Certificates map[string][]client.Certificate // by machine
	Senders      map[string][]client.Sender      // by machine
	Unlisted     []message                       `json:",omitempty"`
}

func TestWriteGoldenFolders(t *testing.T) {
	if *write == "" {
		t.Skip("it is run once for each release, with -write")
	}
	n := newNetwork(t)
	n.found(*write, 40*time.Second)
	for _, m := range lapsed {
		n.deliver(m, client.WaitSaved, 0, 1, 2, 3)
		n.awaitListed(m, relays...)
	}
	n.apply(peers[5], authorities[0])
	said := answers{Epoch: n.awaitVersion(2, peers...).FromEpoch + 2}
	time.Sleep(time.Until(n.genesis().StartOf(said.Epoch - 1)))
	n.killInMidVote()

	time.Sleep(time.Until(n.genesis().StartOf(said.Epoch).Add(5 * time.Second)))
	n.awaitReady(nodes...)
	n.useTheNetwork(&said)
	n.stop(nodes[1:]...)
	for _, m := range unsent {
		n.deliver(m, client.WaitDisk, 0)
	}
	n.stop(peers[0])
	said.Killed = time.Now()
	n.pack(*write, said)
}

func (n *network) apply(m, inviter machine) {
	invitation := strings.TrimSpace(n.on(inviter, "authority", "invite"))
	n.start(m, "join", invitation, "--address", m.address(), "--listen", m.address(), "--api", m.apiAddress())
}

// killInMidVote leaves the first authority bound to a version 3, and with votes that nobody seconds.
func (n *network) killInMidVote() {
	n.on(authorities[0], "authority", "vote", "thresholds", "0.75,0.25")
	n.on(authorities[0], "authority", "vote", "size", "planned_mail=99")
	applicant := machine{"applicant", 22}
	n.apply(applicant, authorities[1])
	n.within(patience, func() error {
		votes, err := os.ReadFile(filepath.Join(n.dir(authorities[0]), "votes.json"))
		return errors.Join(err, same("it has committed", bytes.Contains(votes, []byte(`"commit"`)), true))
	})
	n.stop(authorities...)
	n.stop(applicant)
	n.must(os.RemoveAll(n.dir(applicant)))
}

func (n *network) useTheNetwork(said *answers) {
	save := func(m message, holders []int) {
		n.deliver(m, client.WaitDisk, holders...)
		for _, id := range holders {
			n.deliver(m, client.WaitSaved, id)
			report, err := peers[id].api().Report(n.Context(), m.fingerprint(), m.Scheme, said.Epoch)
			n.must(errors.Join(err, same("its state", report.State, client.Saved)))
			said.Reports = append(said.Reports, report)
		}
	}
	for _, m := range nearly {
		save(m, nearlyHolders)
	}
	said.Certificates, said.Senders = map[string][]client.Certificate{}, map[string][]client.Sender{}
	for _, m := range append(slices.Clone(listed), allowed) {
		save(m, listedHolders)
		n.awaitListed(m, nodes...)
		for _, node := range nodes {
			certificate, err := node.api().Certificate(n.Context(), m.fingerprint(), m.Scheme)
			n.must(err)
			said.Certificates[node.name] = append(said.Certificates[node.name], certificate)
		}
	}
	yesterday := time.Now().AddDate(0, 0, -1).Format(time.DateOnly)
	for _, m := range relays {
		n.on(m, "senders", "add", "bank.example")
		n.on(m, "senders", "shared", "webmail.example")
		_, err := m.api().EditSenders(n.Context(), []client.SenderEdit{{Domain: "shop.example", Days: []string{yesterday}}})
		n.must(err)
		_, err = m.api().Allow(n.Context(), "fingerprint "+allowed.fingerprint())
		n.must(err)
		all, err := m.api().Senders(n.Context())
		n.must(err)
		said.Senders[m.name] = all.Senders
	}
}

func (n *network) pack(name string, said answers) {
	text, err := json.Marshal(said)
	n.must(errors.Join(err, os.WriteFile(filepath.Join(n.root, answersFile), text, 0o644)))
	for _, pattern := range []string{"*.log", "tallyfold-authority-*", "tallyfold-node-*"} {
		leftovers, _ := filepath.Glob(filepath.Join(n.root, pattern)) // The patterns are well formed.
		for _, path := range leftovers {
			n.must(os.Remove(path))
		}
	}
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	n.must(errors.Join(archive.AddFS(os.DirFS(n.root)), archive.Close()))
	n.must(os.WriteFile(filepath.Join("testdata", name+".zip"), packed.Bytes(), 0o644))
}
