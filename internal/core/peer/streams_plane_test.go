package peer_test

import (
	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/wire"
)

// firstTry returns the message that asks for receipts for some packed reports.
func firstTry(period wire.Period, reports []byte) wire.Message {
	return wire.Message{Kind: wire.Ask, Period: period, Body: append(plane.AskBody{}.Pack(), reports...)}
}
