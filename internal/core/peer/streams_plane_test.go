//go:build streams

package peer_test

import (
	"tallyfold.org/tallyfold/internal/core/plane"
	"tallyfold.org/tallyfold/internal/wire"
)

// countingPlane names the folder of the transcripts that show this plane's messages.
const countingPlane = "streams"

// firstTry returns the message that asks for receipts for some packed reports.
func firstTry(period wire.Period, reports []byte) wire.Message {
	return wire.Message{Kind: plane.Ask, Period: period, Body: append(plane.AskBody{}.Pack(), reports...)}
}
