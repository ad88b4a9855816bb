package verdict

import (
	"tallyfold.org/tallyfold/internal/count/gossip"
	"tallyfold.org/tallyfold/internal/count/pull"
	"tallyfold.org/tallyfold/internal/count/role"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
	"tallyfold.org/tallyfold/internal/wire"
)

// Editions puts an epoch's verdicts on this peer's list, and passes them on.
type Editions struct {
	*role.View
	Spread *gossip.Spread
	kept   map[pull.ID]role.Extent
}

// NewEditions has none yet.
func NewEditions(v *role.View) *Editions {
	e := &Editions{View: v, kept: map[pull.ID]role.Extent{}}
	e.Spread = gossip.New(v, wire.Topic_TOPIC_EDITIONS, e)
	return e
}

// Reaches is true of every peer.
func (e *Editions) Reaches(roster.ID) bool { return true }

// Take lists an edition's items if all of its verdicts hold.
func (e *Editions) Take(digest [32]byte, n *wire.Notice) gossip.Verdict {
	verdicts, err := Unpack(n.Body)
	if err != nil || len(verdicts) == 0 {
		return gossip.Forged
	}
	claims := []sig.Claim{e.Claim(roster.ID(n.Author), Domain, digest[:], n.Signatures)}
	for _, v := range verdicts {
		if !v.quorate(e.View) {
			return gossip.Forged
		}
		claims = append(claims, v.claims(e.View)...)
	}
	if !e.Network.VerifyAll(claims) {
		return gossip.Forged
	}
	at, _ := e.Disk.Append(e.Epoch, &wire.Record_Edition{Edition: n})
	e.keep(pull.ID(digest[:]), at, verdicts)
	return gossip.Accepted
}

// Replay lists the items of an edition that is in the log.
func (e *Editions) Replay(n *wire.Notice, at role.Extent) {
	digest := gossip.Digest(n)
	if verdicts, err := Unpack(n.Body); err == nil {
		e.keep(pull.ID(digest[:]), at, verdicts)
		e.Spread.Have(pull.ID(digest[:]))
	}
}

func (e *Editions) keep(id pull.ID, at role.Extent, verdicts []Verdict) {
	e.kept[id] = at
	for _, v := range verdicts {
		e.List.Add(v.entry(e.View))
	}
}

// Load reads an edition back from the log.
func (e *Editions) Load(id pull.ID) *wire.Notice {
	if r, ok := e.Disk.Record(e.Epoch, e.kept[id]).(*wire.Record_Edition); ok {
		if digest := gossip.Digest(r.Edition); pull.ID(digest[:]) == id {
			return r.Edition
		}
	}
	return nil
}
