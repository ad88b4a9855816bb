package cli

import (
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
)

func TestThePopularListSaysWhatIsCleared(t *testing.T) {
	var shown strings.Builder
	showPopular(&shown, client.Page{Items: []client.Entry{{Status: client.Popular, Cleared: true}, {Status: client.Popular}}})
	if strings.Count(shown.String(), "popular, cleared") != 1 {
		t.Errorf("it shows:\n%s", &shown)
	}
}
