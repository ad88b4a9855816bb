package replay

import (
	"context"
	"io"
	"net/netip"
	"time"

	"github.com/samber/lo"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
)

// SeedAge is that of the oldest mail that seeds a relay with its origins.
const SeedAge = 365 * 24 * time.Hour

// WantedOrigins returns the networks and the mailers of the wanted mail that some mailboxes have received within that time.
func WantedOrigins(ctx context.Context, paths []string, ours []netip.Prefix, now time.Time, progress io.Writer) (origins []client.Hex, err error) {
	found, err := readAll(ctx, paths, nil, ours, progress)
	if err != nil {
		return nil, err
	}
	for _, m := range found {
		if m.wanted && now.Sub(m.Arrived) < SeedAge {
			origins = append(origins, fingerprint.Origins(m.told)...)
		}
	}
	return lo.UniqBy(origins, func(member client.Hex) string { return string(member) }), nil
}
