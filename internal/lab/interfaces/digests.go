package interfaces

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"

	"github.com/samber/lo"

	api "tallyfold.org/tallyfold/client"
)

type digest [20]byte

func newDigest() (d digest) {
	for i := 0; i < len(d); i += 4 {
		binary.LittleEndian.PutUint32(d[i:], rand.Uint32())
	}
	return d
}

func newDigests(count int) []digest { return lo.Times(count, func(int) digest { return newDigest() }) }

func (d digest) String() string { return hex.EncodeToString(d[:]) }

func observationsOf(digests []digest) []api.Observation {
	return lo.Map(digests, func(d digest, _ int) api.Observation { return api.Observation{Fingerprint: d.String()} })
}

// A mix draws a digest, and says whether it should be a hit.
type mix func() (d digest, hit bool)

func fresh() (digest, bool) { return newDigest(), false }

func oneOf(digests []digest, hit bool) mix {
	return func() (digest, bool) { return digests[rand.IntN(len(digests))], hit }
}

func either(a, b mix) mix {
	return func() (digest, bool) {
		if rand.IntN(2) == 0 {
			return a()
		}
		return b()
	}
}
