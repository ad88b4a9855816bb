package scan

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAReportRecallsTheMiltersNetworks(t *testing.T) {
	c := Config{StateDir: t.TempDir()}
	milter, report, site := New(c), New(c), netip.MustParsePrefix("100.64.0.0/29")
	if err := errors.Join(milter.NameNetworks([]netip.Prefix{site}), report.RecallNetworks()); err != nil || !report.Site.Names(site.Addr()) {
		t.Fatalf("it has %v (%v)", report.Site.Networks, err)
	}
	err := errors.Join(os.WriteFile(filepath.Join(c.StateDir, networksFile), []byte("["), 0o600), report.RecallNetworks())
	if err == nil || !strings.Contains(err.Error(), filepath.Join(c.StateDir, networksFile)) {
		t.Errorf("a damaged file gives %v", err)
	}
}
