package doctor

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/node/health"
	"tallyfold.org/tallyfold/internal/node/home"
)

func (p *patient) checkRoster(ctx context.Context) Finding {
	keys, err := home.ReadKeys(p.dir)
	if err != nil && !p.config.Follower {
		return failure("run doctor as the node's user; if the key is lost, restore it, or make a new one and send its card to the authorities", "%v", err)
	}
	install := "tallyfold install --dir " + p.dir + " NETWORK, from a fresh copy of the network's genesis.json and rosters/"
	if p.config.Follower {
		install = "tallyfold follow --dir " + p.dir + " NETWORK-ID@HOST:PORT"
	}
	g, chain, err := home.ReadChain(p.dir)
	if err != nil {
		return failure("remove the file if it is damaged; then "+install, "%v", err)
	}
	p.genesis, p.latest = g, chain.Latest()
	present, latest := chain.At(max(1, g.EpochAt(p.now()))), chain.Latest()
	if p.config.Follower {
		p.roster = present
		return good("following the %d peers on version %d of network %.8x", present.Len(), present.Version, g.ID())
	}
	_, stays := find(latest, keys)
	if self, ok := find(present, keys); ok {
		p.roster, p.self = present, self
		if !stays {
			return doubt("if you did not ask to leave, tell the authorities", "version %d drops this peer from epoch %d", latest.Version, latest.FromEpoch)
		}
		return good("peer %d of %d on version %d of network %.8x", self.ID, present.Len(), present.Version, g.ID())
	}
	if !stays {
		found := fmt.Sprintf("no key of this node is on version %d", latest.Version)
		if p.ask(ctx); p.status != nil && p.status.Follower {
			p.roster, p.config.Follower = present, true
			return doubt("if `tallyfold join` is applying, or the node was dropped for absence, leave it running; otherwise join with an invitation", "%s, so it only follows", found)
		}
		return failure("join with an invitation; or send "+filepath.Join(p.dir, "card.json")+" to authorities that run no service, and once they have signed, "+install, "%s", found)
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

const day = 24 * time.Hour

func (p *patient) checkSeed() Finding {
	age := p.now().Sub(p.genesis.StartOf(p.latest.FromEpoch))
	if age > health.MaxSeedAge {
		return doubt("ask the authorities for a new version of the roster, even with no changes; the network works meanwhile",
			"the seed of version %d is %d days old, so it has been known for as long who will sign listings", p.latest.Version, age/day)
	}
	return good("under a week old")
}

func (p *patient) checkKeys() Finding {
	for _, path := range p.secrets() {
		if info, err := os.Stat(path); err == nil && info.Mode()&readableByAll != 0 {
			return failure("chmod o-rwx "+path, "every user of this machine can read %s", path)
		}
	}
	return good("private")
}

const readableByAll fs.FileMode = 0o004

func (p *patient) secrets() []string {
	var paths []string
	entries, _ := os.ReadDir(filepath.Join(p.dir, "keys")) // It has been read already.
	for _, entry := range entries {
		paths = append(paths, filepath.Join(p.dir, "keys", entry.Name()))
	}
	if token := p.config.TokenPath(p.dir); token != "" {
		paths = append(paths, token)
	}
	if p.config.DNS.Secret != "" {
		paths = append(paths, home.ConfigPath(p.dir))
	}
	return paths
}

// checkCounting says whether a member's mail goes uncounted, and why.
func (p *patient) checkCounting() (f Finding, uncounted bool) {
	if start := p.genesis.StartOf(p.roster.FromEpoch); start.After(p.now()) && !p.config.Follower {
		return doubt("keep the node running until then", "this node's mail is not counted until %s", start.UTC().Format(time.RFC3339)), true
	}
	if p.status == nil || p.status.NotCounted == nil {
		return f, false
	}
	return doubt(p.status.NotCounted.Fix, "this node's mail is not counted: %s", p.status.NotCounted.Found), true
}
