package doctor

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/network/beacon"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/home"
)

func (p *patient) checkRoster() Finding {
	keys, err := home.ReadKeys(p.dir)
	if err != nil {
		return failure("run doctor as the node's user; if the key is lost, restore it, or make a new one and send its card to the authorities", "%v", err)
	}
	install := "tallyfold install --dir " + p.dir + " NETWORK, from a fresh copy of the network's genesis.json and rosters/"
	g, chain, err := home.ReadChain(p.dir)
	if err != nil {
		return failure("remove the file if it is damaged; then "+install, "%v", err)
	}
	p.genesis = g
	present, latest := chain.At(max(1, g.EpochAt(p.now()))), chain.Latest()
	_, stays := find(latest, keys)
	if self, ok := find(present, keys); ok {
		p.roster, p.self = present, self
		if !stays {
			return doubt("if you did not ask to leave, tell the authorities", "version %d drops this peer from epoch %d", latest.Version, latest.FromEpoch)
		}
		return good("peer %d of %d on version %d of network %.8x", self.ID, present.Len(), present.Version, g.ID())
	}
	if !stays {
		return failure("send "+filepath.Join(p.dir, "card.json")+" to the authorities; once they have signed, "+install, "no key of this node is on version %d", latest.Version)
	}
	p.roster, p.early = latest, g.EpochAt(p.now())+1 < latest.FromEpoch
	p.self, _ = find(latest, keys)
	return good("peer %d joins with version %d, in %v", p.self.ID, latest.Version, g.StartOf(latest.FromEpoch).Sub(p.now()).Round(time.Second))
}

func find(r *roster.Roster, keys []*sig.PrivateKey) (roster.Member, bool) {
	for _, key := range keys {
		if id, ok := r.Find(key.Public()); ok {
			return r.Member(id)
		}
	}
	return roster.Member{}, false
}

func (p *patient) checkKeys() Finding {
	shares, err := home.ReadShares(p.dir)
	if err != nil {
		return failure("restore that file from a backup, or remove it", "%v", err)
	}
	for _, path := range p.secrets() {
		if info, err := os.Stat(path); err == nil && info.Mode()&readableByAll != 0 {
			return failure("chmod o-rwx "+path, "every user of this machine can read %s", path)
		}
	}
	if !slices.Contains(p.roster.Keepers, p.self.ID) {
		return good("private")
	}
	if !slices.ContainsFunc(shares, func(s beacon.KeyShare) bool { return s.Fits(p.roster.Beacon) }) {
		return doubt("restore shares/ from a backup, or ask the authorities to draw new keepers", "this peer is a keeper, but has no share of the beacon")
	}
	return good("private, with a keeper's share of the beacon")
}

const readableByAll fs.FileMode = 0o004

func (p *patient) secrets() []string {
	var paths []string
	for _, folder := range []string{"keys", "shares"} {
		entries, _ := os.ReadDir(filepath.Join(p.dir, folder)) // Both have been read already.
		for _, entry := range entries {
			paths = append(paths, filepath.Join(p.dir, folder, entry.Name()))
		}
	}
	if token := p.config.TokenPath(p.dir); token != "" {
		paths = append(paths, token)
	}
	return paths
}
