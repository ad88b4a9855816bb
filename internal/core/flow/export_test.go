package flow

import (
	"math"

	"tallyfold.org/tallyfold/internal/core/params"
)

// Loud says whether an item of some price may go only within the allowance, as long as there is no more mail than is planned.
func (r *Ration) Loud(price float64) bool { return price > math.Log1p(params.LoudFactor*r.planned) }
