package juror

import (
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// checked has the reports that a juror has lately verified. So a recount costs only its new holders,
// and a proof that is sent again, as all are in an overload, costs next to nothing.
type checked struct {
	newer, older map[[32]byte]struct{} // by digest
}

// checkedSpan is how many reports each map takes. Both together stay under 5 MiB.
const checkedSpan = 50_000

func (c *checked) add(reports []evidence.Report) {
	if c.newer == nil || len(c.newer) >= checkedSpan {
		c.newer, c.older = map[[32]byte]struct{}{}, c.newer
	}
	for _, r := range reports {
		c.newer[r.Digest()] = struct{}{}
	}
}

func (c *checked) has(r evidence.Report) bool {
	digest := r.Digest()
	_, newer := c.newer[digest]
	_, older := c.older[digest]
	return newer || older
}
