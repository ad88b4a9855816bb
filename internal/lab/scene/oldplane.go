//go:build !streams

package scene

import "tallyfold.org/tallyfold/internal/wire"

var planePurposes = map[wire.Kind]Purpose{
	wire.Reports: FirstTries,
	wire.Retries: Retries,
	wire.Copies:  Copies,
	wire.Share:   Shares,
	wire.Batch:   Batches,
	wire.Probe:   Checks,
	wire.Missing: Gaps,
	wire.Window:  Pages,
}

func purposeInPlane(m wire.Message) (Purpose, bool) {
	p, found := planePurposes[m.Kind]
	return p, found
}
