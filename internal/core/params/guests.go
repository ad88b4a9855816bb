package params

import (
	"math"

	"tallyfold.org/tallyfold/internal/network/roster"
)

const (
	// MaxGuests is how many strangers a member serves at once, as followers.
	MaxGuests = 64
	// FirstGuest is the lowest of the ids that name their links.
	FirstGuest roster.ID = math.MaxUint32 - MaxGuests + 1
)
