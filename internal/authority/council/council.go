// Package council is one authority's part in making one roster version.
//
// The authorities agree on a bundle of their ballots, which fixes the members. Only then
// do they show their draws, so that nobody can try member lists for a seed that suits it.
// They agree next on a quorum of draws and a first epoch, which fixes the roster, and sign it.
//
// Invariant: while at most agree.Tolerated of them lie, honest authorities draw for one
// member list and sign one roster, all the same. So none is ever bound to a roster that
// the others will not sign.
//
// The package performs no I/O and is not safe for concurrent use.
package council

import (
	"crypto/sha256"
	"slices"
	"time"

	"tallyfold.org/tallyfold/internal/authority/agree"
	"tallyfold.org/tallyfold/internal/authority/change"
	"tallyfold.org/tallyfold/internal/network/genesis"
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// minRound has room for the four states that are saved one after another in a decision, which take no less time where epochs are short.
const minRound = 2 * time.Second

// Round returns how long a leader has to get its proposal decided.
func Round(g *genesis.Genesis) time.Duration { return max(g.Epoch/4, minRound) }

// ballotEpochs is for how many epochs after its own a ballot counts. Its votes may have been withdrawn since.
const ballotEpochs = 2

// Config says which version is to be made, and by whom.
type Config struct {
	Genesis *genesis.Genesis
	Network *sig.Network
	Key     *sig.PrivateKey // one of the signers'
	// Base is the version before. For version 1 it is nil, and First is the founders' draft.
	Base  *change.Base
	First *roster.Roster
	// NotBefore is when this authority begins to vote.
	NotBefore time.Time
	// Drawn is the ListDigest of the draft that it has already drawn for, if any.
	Drawn [32]byte
}

// State is what an authority shows the others. Votes must be on its disk first.
type State struct {
	Ballot    *change.Ballot `json:"ballot,omitempty"`
	Votes     Votes          `json:"votes"`
	Draw      *sig.Draw      `json:"draw,omitempty"`
	Signature *sig.Signature `json:"signature,omitempty"`
	// Restored says that it comes from an old copy, which may have forgotten votes and versions.
	Restored bool `json:"restored,omitempty"`
	// Unsure says that it has been rebooted, and has yet to find out whether from a snapshot.
	Unsure bool `json:"unsure,omitempty"`
	// Stuck says that it cannot save or sign what is due. The rest is then as it last could.
	Stuck bool `json:"stuck,omitempty"`
	// Standings has the latest that it has of each authority, to be handed back to one that has lost its own.
	Standings map[sig.PublicKey]change.Standing `json:"standings,omitempty"`
}

// Votes is what an authority must remember through a restart.
type Votes struct {
	Members agree.State `json:"members"`
	Seed    agree.State `json:"seed"`
}

// Council is one authority's view.
type Council struct {
	cfg     Config
	signers *genesis.Policy
	self    int

	members, seed *agree.Party
	ballots       []*change.Ballot // by authority, and true
	heard         []State          // by authority, its own too; unchecked
	// dueRounds counts the rounds, up to lastRound, for which its own ballot has not been early.
	dueRounds, lastRound uint64
	epoch                uint64 // of the last Step

	outcome *change.Outcome // once the members are decided
	seeded  *roster.Roster  // once the seed is
}

// New returns a council that goes on from saved votes, which are zero at first.
func New(cfg Config, saved Votes) *Council {
	c := &Council{cfg: cfg, signers: &cfg.Genesis.Policy}
	var previous [32]byte
	if cfg.Base == nil {
		c.outcome = &change.Outcome{Draft: cfg.First}
	} else {
		c.signers, previous = cfg.Base.Policy, cfg.Base.Roster.Digest()
	}
	party := func(question string, saved agree.State) *agree.Party {
		name := sha256.Sum256(append([]byte(question), previous[:]...))
		return agree.New(agree.Config{Network: cfg.Network, Question: name, Parties: c.signers.Authorities, Key: cfg.Key}, saved)
	}
	c.members, c.seed = party("members", saved.Members), party("seed", saved.Seed)
	c.self = slices.Index(c.signers.Authorities, cfg.Key.Public())
	c.ballots, c.heard = make([]*change.Ballot, len(c.signers.Authorities)), make([]State, len(c.signers.Authorities))
	return c
}

// Cast replaces this authority's ballot.
func (c *Council) Cast(ballot change.Ballot) {
	ballot.Epoch = c.epoch
	ballot = c.cfg.Base.Sign(c.cfg.Key, ballot)
	c.ballots[c.self] = &ballot
}

// isRecent says whether a ballot is at most so many epochs old. Clocks differ, so it may be of the next.
func (c *Council) isRecent(ballot *change.Ballot, epochs uint64) bool {
	return ballot != nil && ballot.Epoch <= c.epoch+1 && ballot.Epoch+epochs >= c.epoch
}

// Wishes returns the changes in the latest ballot of the authority at a place in the policy.
func (c *Council) Wishes(authority int) []change.Change {
	if ballot := c.ballots[authority]; ballot != nil && ballot.Epoch+ballotEpochs >= c.epoch {
		return ballot.Changes
	}
	return nil
}

// Hurried reports whether so many others call for a version that liars could make one with them.
func (c *Council) Hurried() bool {
	due := 0
	for i, ballot := range c.ballots {
		if i != c.self && c.isRecent(ballot, ballotEpochs) && !ballot.Early {
			due++
		}
	}
	return due+agree.Tolerated(len(c.ballots)) >= change.Quorum(c.signers)
}

// Hear takes the State of another authority, for this version. The caller must know whose it is.
func (c *Council) Hear(authority sig.PublicKey, s State) {
	from := slices.Index(c.signers.Authorities, authority)
	if from < 0 || from == c.self {
		return
	}
	if c.outcome == nil && s.Ballot != nil && s.Ballot.Authority == from && c.cfg.Base.Verify(*s.Ballot) {
		c.ballots[from] = s.Ballot
	}
	c.members.Hear(from, s.Votes.Members)
	c.seed.Hear(from, s.Votes.Seed)
	c.heard[from] = State{Draw: s.Draw, Signature: s.Signature}
}

// round returns the number of the round, and whether its first quarter is over.
func (c *Council) round(now time.Time) (number uint64, late bool) {
	length := int64(Round(c.cfg.Genesis))
	return uint64(now.UnixNano() / length), now.UnixNano()%length >= length/4
}

// Recover is for an authority whose saved votes may be old, once it has heard the others.
func (c *Council) Recover(now time.Time) {
	round, _ := c.round(now)
	c.members.Recover(round)
	c.seed.Recover(round)
}

// Step does what is due. It fails only if too many authorities have lied.
func (c *Council) Step(now time.Time) (err error) {
	round, late := c.round(now)
	c.epoch = c.cfg.Genesis.EpochAt(now)
	if own := c.ballots[c.self]; own != nil && own.Epoch != c.epoch {
		c.Cast(*own)
	}
	if c.outcome == nil && !now.Before(c.cfg.NotBefore) {
		if own := c.ballots[c.self]; own == nil || own.Early {
			c.dueRounds = 0
		} else if round != c.lastRound {
			c.dueRounds, c.lastRound = c.dueRounds+1, round
		}
		c.members.Step(round, late, membersJudge{c})
	}
	if proposal := c.members.Decided(); c.outcome == nil && proposal != nil {
		if c.outcome, err = c.cfg.Base.Adopt(proposal, c.drawnFor); err != nil {
			return err
		}
	}
	if c.outcome == nil || c.seeded != nil {
		return nil
	}
	if err := c.draw(); err != nil {
		return err
	}
	c.seed.Step(round, late, seedJudge{c})
	if c.seed.Decided() == nil {
		return nil
	}
	return c.sign()
}

// drawnFor says whether this authority has drawn for a draft; or if it has drawn for none, whether another has.
func (c *Council) drawnFor(draft *roster.Roster) bool {
	if c.cfg.Drawn != [32]byte{} {
		return draft.ListDigest() == c.cfg.Drawn
	}
	for authority, s := range c.heard {
		if s.Draw != nil && c.drawsHold(draft, roster.Draw{Authority: authority, Proof: *s.Draw}) {
			return true
		}
	}
	return false
}

func (c *Council) draw() error {
	drawn, err := c.outcome.Draft.Draw(c.signers, c.cfg.Network, c.cfg.Key)
	if err == nil {
		c.heard[c.self].Draw = &drawn.Draws()[0].Proof
	}
	return err
}

func (c *Council) sign() error {
	choice, err := decodeChoice(c.seed.Decided())
	if err != nil {
		return err
	}
	r := c.outcome.Draft.From(choice.FromEpoch).WithDraws(c.signers, choice.Draws...)
	signed, err := r.Sign(c.signers, c.cfg.Network, c.cfg.Key)
	if err == nil {
		c.seeded, c.heard[c.self].Signature = r, &signed.Signatures()[0].Bytes
	}
	return err
}

// State returns what to show the others.
func (c *Council) State() State {
	s := c.heard[c.self]
	s.Ballot, s.Votes = c.ballots[c.self], Votes{c.members.State(), c.seed.State()}
	return s
}

// Outcome returns the members that this authority has drawn for, or nil.
func (c *Council) Outcome() *change.Outcome { return c.outcome }

// Seeded returns the roster that this authority has signed, without signatures; or nil.
func (c *Council) Seeded() *roster.Roster { return c.seeded }

// Signed returns the roster with a quorum of signatures, or nil.
func (c *Council) Signed() *roster.Roster {
	if c.seeded == nil {
		return nil
	}
	r := c.seeded
	for authority, s := range c.heard {
		if s.Signature == nil {
			continue
		}
		signature := roster.Signature{Authority: authority, Bytes: *s.Signature}
		if r.Seal().Holds(signature, c.signers, c.cfg.Network) {
			r = r.With(signature)
		}
	}
	if len(r.Signatures()) < c.signers.Quorum {
		return nil
	}
	return r
}
