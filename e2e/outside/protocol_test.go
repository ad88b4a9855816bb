package outside

// This file has all that the tests know of the protocol, beyond the HTTP API's contract.

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"

	"tallyfold.org/tallyfold/internal/core/params"
	"tallyfold.org/tallyfold/internal/lab/cluster"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/rules/rulestest"
)

// charter founds a network from its peers' cards, and returns the folder for them to install.
func (n *byHand) charter(cards []string) string {
	n.t.Helper()
	public, authority := filepath.Join(n.dir, "public"), n.authorities[0]
	n.must(n.tallyfold("keygen", "--dir", authority, "--role", "authority"))
	flags := []string{"init", "--out", public, "--epoch", n.epoch.String(), "--schemes", "claim", "--trust", "any-claims,one-source"}
	n.must(n.tallyfold(slices.Concat(flags, cards, []string{filepath.Join(authority, "card.json")})...))
	n.must(n.tallyfold("roster", "sign", "--dir", authority, "--network", public, filepath.Join(public, "rosters", "1.roster")))
	n.must(n.tallyfold("install", "--dir", authority, public))
	return public
}

// signRoster has the authorities draft and sign the next version, with no help but a peer's API, and returns its file.
func (n *network) signRoster(peer int, changes ...string) (string, error) {
	file := filepath.Join(n.t.TempDir(), "next.roster")
	draft := []string{"roster", "draft", "--dir", n.authorities[0], "--api", n.apis[peer], "--out", file, "--within", n.epoch.String()}
	if err := n.tallyfold(append(draft, changes...)...); err != nil {
		return "", err
	}
	// All draw, the last signs too, and then the others sign.
	for _, authority := range slices.Concat(n.authorities, n.authorities[:len(n.authorities)-1]) {
		if err := n.tallyfold("roster", "sign", "--dir", authority, file); err != nil {
			return "", err
		}
	}
	return file, nil
}

func rulesOf(c *cluster.Cluster) *rules.Version {
	return rules.New(c.Genesis(), sig.NewNetwork(c.Genesis().ID()), c.Roster())
}

func peersOf(ids []roster.ID) (peers []int) {
	for _, id := range ids {
		peers = append(peers, int(id))
	}
	return peers
}

// mostNeeded returns the members of the committee that an epoch depends on most: that of its first proposer.
func mostNeeded(c *cluster.Cluster, epoch uint64) []int {
	v := rulesOf(c)
	place, _ := v.Layout.Place(v.Juries(epoch)[0].Jurors[0])
	return peersOf(v.Layout.Members(place.Committee))
}

// firstProposers returns the jurors that propose from the start of an epoch.
func firstProposers(c *cluster.Cluster, epoch uint64) []int {
	return peersOf(rulesOf(c).Juries(epoch)[0].Jurors[:params.Proposers])
}

// oneForEachCommittee returns, by committee, a message that it has to count.
func oneForEachCommittee(c *cluster.Cluster, subject string) []string {
	v := rulesOf(c)
	messages := make([]string, v.Layout.Committees())
	for i := 0; slices.Contains(messages, ""); i++ {
		message := fmt.Sprint(subject, ", number ", i)
		fingerprint := sha256.Sum256([]byte(message))
		messages[v.Assign(rulestest.Must(evidence.NewItem(evidence.Stamp, fingerprint[:]))).Home] = message
	}
	return messages
}

// jurors returns the size of the jury behind a listing.
func (n *network) jurors(fingerprint string) int {
	n.t.Helper()
	certificate, err := n.client(0).Certificate(n.t.Context(), fingerprint, "")
	n.must(err)
	return certificate.Jurors
}
