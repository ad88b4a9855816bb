package clearing

// This file explains a book to an operator.

import (
	"cmp"
	"maps"
	"slices"
)

// An Account says who asks that one key be cleared.
type Account struct {
	Key    string
	Voices *Voices
	Asking Count
	// Askers has those that count and former authorities, the one whose request lasts longest first.
	Askers []Asker
	// Until is when the clearing will expire, unless requests are renewed or undone. It is 0 if the key is not cleared.
	Until int64
	// Proof has as few pleas as show that.
	Proof []*Plea
}

// An Asker is one signer's request.
type Asker struct {
	Plea *Plea
	*Request
}

// Account explains one key.
func (b *Book) Account(key string) Account {
	b.mu.RLock()
	a := Account{Key: key, Voices: b.voices}
	var askers []Asker
	for _, v := range b.votes[key] {
		if v.request.Until > b.now && (v.by.counts || a.Voices.goneIn[v.by.Signer] != 0) {
			askers = append(askers, v.asker())
		}
	}
	b.mu.RUnlock()
	slices.SortFunc(askers, func(x, y Asker) int {
		return cmp.Or(cmp.Compare(y.Until, x.Until), x.Plea.Signer.compare(y.Plea.Signer))
	})
	byKind := map[bool][]*Plea{}
	for i, asker := range askers {
		s := asker.Plea.Signer
		if a.Voices.heard[s] {
			a.Asking.add(s)
		}
		byKind[s.IsAuthority()] = append(byKind[s.IsAuthority()], asker.Plea)
		if a.Until == 0 && a.Voices.carry(a.Asking, slices.Values(askers[:i+1])) {
			a.Until, a.Proof = asker.Until, slices.Clip(byKind[s.IsAuthority()])
		}
	}
	a.Askers = askers
	return a
}

// Asked returns the keys that stand for the messages which anyone asks to clear, at most so many.
// Signers take turns for those places, so that liars hide nobody's latest. The keys with most askers come first.
func (b *Book) Asked(most int) []string {
	type rank struct{ askers, turn int }
	ranks := map[string]rank{}
	pleas, _ := b.Since(0)
	for _, p := range pleas {
		b.mu.RLock() // For one plea at a time, as a tick may be waiting.
		for i, r := range p.Requests {
			turn := len(p.Requests) - i
			was, ranked := ranks[r.Keys[0]]
			if !ranked {
				asking := b.count(r.Keys[0])
				was = rank{asking.Members + asking.Authorities, turn}
			}
			if was.askers > 0 {
				ranks[r.Keys[0]] = rank{was.askers, min(was.turn, turn)}
			}
		}
		b.mu.RUnlock()
	}
	keys := slices.SortedFunc(maps.Keys(ranks), func(x, y string) int { return cmp.Or(ranks[x].turn-ranks[y].turn, cmp.Compare(x, y)) })
	keys = keys[:min(len(keys), most)]
	slices.SortStableFunc(keys, func(x, y string) int { return ranks[y].askers - ranks[x].askers })
	return keys
}
