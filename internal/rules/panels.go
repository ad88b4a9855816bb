package rules

import (
	"maps"

	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

// Panels remembers a version's juries and witnesses, which are slow to draw. It is not safe for concurrent use.
type Panels struct {
	version   *Version
	juries    map[uint64][]*Jury // by epoch
	witnesses map[uint64]*Jury
}

// NewPanels returns those of a version.
func NewPanels(v *Version) *Panels {
	return &Panels{v, map[uint64][]*Jury{}, map[uint64]*Jury{}}
}

// SignedByMembers is Version.SignedByMembers for one of an epoch's panels. It is false if there is no such.
func (ps *Panels) SignedByMembers(epoch uint64, jury int, signers []byte, governing *roster.Roster) bool {
	panel := ps.Of(epoch, jury)
	return panel != nil && ps.version.SignedByMembers(panel, Certificate{Signers: signers}, governing)
}

// Juries is Version.WithStandBy.
func (ps *Panels) Juries(epoch uint64) []*Jury {
	if ps.juries[epoch] == nil {
		ps.juries[epoch] = ps.version.WithStandBy(epoch)
	}
	return ps.juries[epoch]
}

// Witnesses is Version.Witnesses.
func (ps *Panels) Witnesses(epoch uint64) *Jury {
	if ps.witnesses[epoch] == nil {
		ps.witnesses[epoch] = ps.version.Witnesses(epoch)
	}
	return ps.witnesses[epoch]
}

// Of returns those who sign an epoch's proposals that have some Jury, or nil if there are none.
func (ps *Panels) Of(epoch uint64, jury int) *Jury {
	if jury >= BareHead {
		return ps.Witnesses(epoch)
	}
	if juries := ps.Juries(epoch); jury < len(juries) {
		return juries[jury]
	}
	return nil
}

// Expire forgets the epochs before one.
func (ps *Panels) Expire(before uint64) {
	maps.DeleteFunc(ps.juries, func(epoch uint64, _ []*Jury) bool { return epoch < before })
	maps.DeleteFunc(ps.witnesses, func(epoch uint64, _ *Jury) bool { return epoch < before })
}

// MayCertify says whether a period's juries may sign, given the epoch of their version's last bare or firm head. They finish their work
// for Window epochs after the next version is due, or after that head if it is later. It is false of a version that the chain lacks.
func MayCertify(rosters *roster.Chain, period wire.Period, lastHeadIn uint64) bool {
	r, next := rosters.Version(period.Version), rosters.Version(period.Version+1)
	if r == nil || period.Epoch < r.FromEpoch {
		return false
	}
	return next == nil || period.Epoch <= max(next.FromEpoch, lastHeadIn)+Window
}
