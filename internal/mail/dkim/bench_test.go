package dkim

import (
	"fmt"
	"testing"
	"time"

	"tallyfold.org/tallyfold/internal/count/excerpt"
)

// BenchmarkCheck is what a peer pays for an excerpt, by the bits of its RSA key; 0 is Ed25519.
func BenchmarkCheck(b *testing.B) {
	for _, bits := range []int{0, 1024, 2048, 4096} {
		b.Run(fmt.Sprint(bits), func(b *testing.B) {
			s := newSigner(b, bits)
			seen, now := s.verify(b, s.sign(b, letter))[0], time.Now()
			for b.Loop() {
				if e, err := excerpt.Parse(seen.Evidence); err != nil || e.Check(seen.Fingerprint, now) != nil {
					b.Fatal("it does not count")
				}
			}
			b.ReportMetric(float64(len(seen.Evidence)), "bytes")
		})
	}
}
