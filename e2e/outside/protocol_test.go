package outside

// This file has all that the tests know of the protocol, beyond the HTTP API's contract.

import (
	"path/filepath"
	"slices"
)

// charter founds a network from its peers' cards, and returns the folder for them to install.
func (n *byHand) charter(cards []string) string {
	n.t.Helper()
	public, authority := filepath.Join(n.dir, "public"), n.authorities[0]
	n.must(n.tallyfold("keygen", "--dir", authority, "--role", "authority"))
	flags := []string{"init", "--out", public, "--epoch", n.epoch.String(), "--schemes", "claim"}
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
	for _, authority := range n.authorities {
		if err := n.tallyfold("roster", "sign", "--dir", authority, file); err != nil {
			return "", err
		}
	}
	return file, nil
}

// mostNeeded returns the members of the committee that an epoch depends on most: the one that makes its beacon.
func (n *network) mostNeeded(epoch uint64) []int {
	members := map[int][]int{}
	for _, peer := range n.all() {
		committee := n.status(peer).Committee
		members[committee] = append(members[committee], peer)
	}
	return members[int(epoch%uint64(len(members)))]
}

// jurors returns the size of the jury behind a listing.
func (n *network) jurors(fingerprint string) int {
	n.t.Helper()
	certificate, err := n.client(0).Certificate(n.t.Context(), fingerprint, "")
	n.must(err)
	return certificate.Jurors
}
