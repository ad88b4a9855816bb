package cli

import (
	"strings"
	"testing"

	"tallyfold.org/tallyfold/internal/authority/service"
)

func TestOnlyACopyIsToldOfResumeBeforeTheFirstRoster(t *testing.T) {
	for _, copied := range []bool{false, true} {
		var out strings.Builder
		describeAuthority(&out, service.Status{Waking: true, Copied: copied})
		if strings.Contains(out.String(), "authority resume") != copied || strings.Contains(out.String(), "a quorum") == copied {
			t.Errorf("a copy (%v) is told: %s", copied, &out)
		}
	}
}
