package importer

// This file reads the records of those releases. Nothing else is left of their counting plane.

import (
	"tallyfold.org/tallyfold/internal/rules/evidence"
	"tallyfold.org/tallyfold/internal/wire"
)

// The kinds of record. Their numbers were those of messages.
const (
	observation wire.Kind = 1
	arrears     wire.Kind = 3
	share       wire.Kind = 5
	batch       wire.Kind = 6
	signerNote  wire.Kind = 7 // which only a peer with shelves writes
	receipt     wire.Kind = 8
	debt        wire.Kind = 9
	restored    wire.Kind = 16
	caughtUp    wire.Kind = 17
	window      wire.Kind = 30
)

// These two kinds stand in files of epochs that had not yet come.
const ArrearsRecord, WindowRecord = arrears, window

// The first byte of a window's record.
const (
	keptForm   = 2
	shedForm   = 3
	wholeForm  = 4
	lostForm   = 5
	lossesForm = 6
	ownForm    = 16
)

// contents are what a record has for the shelves.
type contents int

const (
	nothing contents = iota
	ownMail          // reports or a receipt
	othersMail
	onlyStanding
)

func holds(m wire.Message) contents {
	form := wire.NewReader(m.Body).Byte()
	switch m.Kind {
	case observation:
		if m.Version == 0 { // A claim that is yet to be dated. The peer still reads those.
			return nothing
		}
		return ownMail
	case arrears, receipt:
		return ownMail
	case share, batch, debt:
		return othersMail
	case caughtUp:
		return onlyStanding
	case window:
		if form == ownForm {
			return ownMail
		}
		if form == keptForm || form == shedForm {
			return othersMail
		}
		return onlyStanding
	}
	return nothing
}

// reportsIn returns none for bytes that those releases could not read either.
func reportsIn(m wire.Message) []evidence.Report {
	in := wire.NewReader(m.Body)
	switch m.Kind {
	case receipt:
		return nil
	case debt:
		item, _, _ := evidence.ReadItem(in), in.Uint64(), in.Int() // Then come its epoch and its count.
		if reports := evidence.ReadHolders(in, item); in.Err() == nil {
			return reports
		}
	case arrears:
		for range 4 { // Its number, and the version, epoch and place that its reports came from.
			in.Uint64()
		}
	case window:
		in.Byte()
	}
	reports, _ := evidence.Unpack(in.Rest())
	return reports
}
