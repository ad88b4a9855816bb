package rules

// This file is the history of a peer's keys, as far as a version knows it: from the former keys that its roster names, and from the rosters before.

import (
	"cmp"
	"math"
	"slices"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/network/sig"
)

// A tenure is a key, and the first epoch without it.
type tenure struct {
	key   sig.PublicKey
	until uint64
}

// forEver is the end of a key that is still on the roster.
const forEver = math.MaxUint64

// tenures are one peer's, oldest first.
type tenures []tenure

func (v *Version) keysOf(id roster.ID) tenures { return v.keysInto(make(tenures, 0, 2), id) }

// keysInto lets keysOf be inlined, so that judging a claim allocates nothing.
func (v *Version) keysInto(keys tenures, id roster.ID) tenures {
	for _, f := range v.Roster.Former {
		if f.ID == id {
			keys = append(keys, tenure{f.Key, cmp.Or(f.Until, v.Roster.FromEpoch)})
		}
	}
	// A roster with no window names no former keys.
	rosters := v.known()
	for i, after := range rosters[1:] {
		had, was := rosters[i].Key(id)
		has, _ := after.Key(id)
		if lost := (tenure{had, after.FromEpoch}); was && has != had && !slices.Contains(keys, lost) {
			keys = append(keys, lost)
		}
	}
	if key, is := v.Roster.Key(id); is {
		keys = append(keys, tenure{key, forEver})
	}
	slices.SortStableFunc(keys, func(a, b tenure) int { return cmp.Compare(a.until, b.until) })
	return keys
}

// from returns the key of an epoch and those after it. A peer that had left by then is known by its last.
func (keys tenures) from(epoch uint64) tenures {
	for len(keys) > 1 && keys[0].until <= epoch {
		keys = keys[1:]
	}
	return keys
}

// tenureOf returns the key that a claim names: that of its date, or one that came so many later.
func (v *Version) tenureOf(s Signing) tenure {
	keys := v.keysOf(s.Holder).from(s.Dated)
	if len(keys) == 0 {
		return tenure{}
	}
	return keys[min(s.keyAhead(), len(keys)-1)]
}

// RelayOf returns the id under which a holder's reports are counted: the last with which it came back, with the key that it left with.
func (v *Version) RelayOf(holder roster.ID) roster.ID {
	if _, seated := v.Layout.Place(holder); seated {
		return holder
	}
	if last, was := lo.Last(v.keysOf(holder)); was {
		if back, is := v.Roster.Find(last.key); is {
			return back
		}
	}
	return v.Roster.LatestID(holder)
}

// HadLeft says whether an id was off the roster by an epoch.
func (v *Version) HadLeft(id roster.ID, epoch uint64) bool {
	if _, seated := v.Layout.Place(id); seated {
		return false
	}
	last, _ := lo.Last(v.keysOf(id))
	return last.until <= epoch
}

// ReplacedKey returns the last key that a member had before its present one, and the first epoch without it. That is 0 if it has had no other.
func (v *Version) ReplacedKey(id roster.ID) (key sig.PublicKey, until uint64) {
	keys := v.keysOf(id)
	if len(keys) < 2 || keys[len(keys)-1].until != forEver {
		return key, 0
	}
	return keys[len(keys)-2].key, keys[len(keys)-2].until
}
