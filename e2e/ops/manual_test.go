//go:build mail

package ops

import (
	"path/filepath"
	"regexp"
	"testing"
)

// A page may be followed at a site that runs already, and that folder has its reports.
func TestNoCommandOfTheManualDeletesOrBorrowsThePackagesFolder(t *testing.T) {
	pages, err := filepath.Glob("../../docs/*.md")
	must(t, err)
	harmful := regexp.MustCompile(`(?m)^    .*(\brm\b[^;&|\n]* /var/lib/tallyfold|\b(mv|cp)\b[^;&|\n]* /var/lib/tallyfold/node/?( |;|$)).*`)
	for _, page := range append(pages, "../../README.md") {
		for _, line := range harmful.FindAllString(read(t, page), -1) {
			t.Errorf("%s has: %s", page, line)
		}
	}
}
