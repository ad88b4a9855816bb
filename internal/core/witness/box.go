package witness

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"tallyfold.org/tallyfold/internal/core/flow"
	"tallyfold.org/tallyfold/internal/core/role"
	"tallyfold.org/tallyfold/internal/rules"
)

// A box has the votes that have come for one head, and finds the best true ones of each group.
//
// It first checks the best of all groups together, which is one check unless somebody lies.
// After a lie it checks them singly, and in random order, since liars can claim the most.
//
// Invariant: only a check of their own proves a group's votes. Two false ones can make a true sum.
type box struct {
	rules     *rules.Version
	witnesses *rules.Jury
	head      rules.Name
	random    *rand.Rand

	groups flow.Sorted[int, group]
	liedTo bool
	// tooFew says that the votes would not be enough if they were all true, and that none has come since that was found.
	tooFew bool
	// liars is where it reports the sources of false claims.
	liars *[]role.Offence
}

type group struct {
	proven rules.Votes
	// claims have not been checked. Each is better than proven, and from another source.
	claims []claim
}

type claim struct {
	rules.Votes
	source role.Offence
}

func (w *Witness) newBox(head rules.Name) *box {
	return &box{rules: w.seat.Rules, witnesses: w.panels.Witnesses(head.Epoch), head: head, random: w.random, liars: &w.out.Liars}
}

// compare orders votes by how far they go toward a firm head, in the sort that is scarcer.
// If it went by one sort, liars could offer one more of that, and none of the other.
func compare(a, b rules.Votes) int {
	worth := func(vs rules.Votes) int { return min(8*vs.Sound.Count(), 7*vs.Count()) } // as a half is to four sevenths
	return cmp.Or(worth(a)-worth(b), a.Count()-b.Count(), a.Sound.Count()-b.Sound.Count())
}

func (b *box) add(number int, c claim) {
	b.tooFew = false
	g := b.groups.Of(number, group{})
	g.claims = slices.DeleteFunc(g.claims, func(earlier claim) bool { return earlier.source == c.source })
	if compare(c.Votes, g.proven) > 0 {
		g.claims = append(g.claims, c)
	}
}

// best returns what a group has if no claim is false.
func (g *group) best() rules.Votes {
	if len(g.claims) == 0 {
		return g.proven
	}
	return slices.MaxFunc(g.claims, func(a, b claim) int { return compare(a.Votes, b.Votes) }).Votes
}

func (g *group) prove(votes rules.Votes) {
	g.proven = votes
	g.claims = slices.DeleteFunc(g.claims, func(c claim) bool { return compare(c.Votes, votes) <= 0 })
}

// each returns some votes of every group, and all their signers.
func (b *box) each(of func(*group) rules.Votes) (parts []rules.Votes, signers rules.Votes) {
	for _, g := range b.groups.Values {
		parts, signers = append(parts, of(g)), signers.With(of(g))
	}
	return parts, signers
}

// count spends checks until it has a true sum that is enough, or with a nil enough, until it has checked all that it
// needs to. It spends none on votes that would not be enough if they were all true.
func (b *box) count(checks *int, enough func(rules.Votes) bool) (sum rules.Votes, done bool) {
	for ; !b.tooFew; *checks-- {
		proven, signers := b.each(func(g *group) rules.Votes { return g.proven })
		open := slices.DeleteFunc(slices.Clone(b.groups.Values), func(g *group) bool { return len(g.claims) == 0 })
		if enough == nil && len(open) == 0 || enough != nil && enough(signers) {
			return b.rules.AddVotes(proven...), true
		}
		best, signers := b.each((*group).best)
		if b.tooFew = enough != nil && !enough(signers); b.tooFew || *checks <= 0 {
			break
		}
		if b.liedTo {
			b.checkOne(slices.MinFunc(open, func(a, b *group) int { return compare(a.proven, b.proven) }))
		} else if all := b.rules.AddVotes(best...); b.rules.AllHold(b.witnesses, all, b.head.Digest) {
			*checks--
			return all, true
		}
		b.liedTo = true
	}
	return sum, false
}

func (b *box) checkOne(g *group) {
	i := b.random.IntN(len(g.claims))
	if c := g.claims[i]; b.rules.AllHold(b.witnesses, c.Votes, b.head.Digest) {
		g.prove(c.Votes)
	} else {
		g.claims, *b.liars = slices.Delete(g.claims, i, i+1), append(*b.liars, c.source)
	}
}
