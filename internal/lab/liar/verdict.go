package liar

import (
	"tallyfold.org/tallyfold/internal/network/roster"
	"tallyfold.org/tallyfold/internal/wire"
)

type rule struct{}

func (l *Liar) misrule(*plot)                                    {}
func (l *Liar) incomingRule(_ roster.ID, k wire.Kind) wire.Kind  { return k }
func (l *Liar) parcelRule(_ *wire.Parcel, k wire.Kind) wire.Kind { return k }
func (l *Liar) outgoingRule(_ roster.ID, k wire.Kind) wire.Kind  { return k }
