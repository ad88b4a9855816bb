package plane

import (
	"tallyfold.org/tallyfold/internal/rules"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// places has an item's committees under the version in force. Every row in memory has one, so it is only
// the home, the twin and the number of committees: the spares are those that follow the twin, but for the home.
type places uint64

const (
	nowhere       = -1
	committeeBits = 21 // That is two million, where 400,000 peers have ten thousand.
)

func placesUnder(v *rules.Version, item evidence.Item) places {
	assigned := v.Assign(item)
	home, twin := assigned.Home, assigned.Committee(min(1, assigned.Choices()-1))
	return places(home) | places(twin)<<committeeBits | places(v.Layout.Committees())<<(2*committeeBits)
}

func (at places) unpack() (home, twin, committees int) {
	const mask = 1<<committeeBits - 1
	return int(at & mask), int(at >> committeeBits & mask), int(at >> (2 * committeeBits))
}

// each yields the mark and the committee of each choice, in order.
func (at places) each(yield func(Marks, int) bool) {
	home, committee, committees := at.unpack()
	if !yield(ToHome, home) {
		return
	}
	for choice := 1; choice < min(Choices, committees); committee++ {
		if committee == committees {
			committee = 0
		}
		if committee == home {
			continue
		}
		if !yield(toChoice(choice), committee) {
			return
		}
		choice++
	}
}

// where returns the marks of the choices whose committees meet a condition.
func (at places) where(meets func(committee int) bool) (m Marks) {
	for mark, committee := range at.each {
		if meets(committee) {
			m |= mark
		}
	}
	return m
}

// of returns the mark of the choice that a committee is, or 0.
func (at places) of(committee int) Marks {
	for mark, c := range at.each {
		if c == committee {
			return mark
		}
	}
	return 0
}

func (at places) all() Marks {
	_, _, committees := at.unpack()
	return toChoice(min(Choices, committees)) - ToHome
}
