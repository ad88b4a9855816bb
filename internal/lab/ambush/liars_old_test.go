//go:build !streams

package ambush

import (
	"tallyfold.org/tallyfold/internal/lab/scene"
	"tallyfold.org/tallyfold/internal/wire"
)

// This file has the signs of attacks in the old counting plane.

// firstWay is how a holder's report leaves it.
const firstWay = scene.FirstTries

func (s *stage) suspicions() uint64 { return 0 }

func mayGoUnbanned(string) bool { return false }

func (s *stage) isMuffled() bool {
	forHonest := func(m wire.Message) bool { return !s.lies(m.Origin) }
	return s.hearing(scene.Checks) > 0 && s.saying(forHonest, scene.Checks) == 0
}
