package allow

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/mail/fingerprint"
)

func TestAnEntryOfAnEarlierRecipeLoadsAndIsNamed(t *testing.T) {
	const old = "fingerprint 7c8ae3b7f1a822218451661eb441c586710258d1"
	var m client.Message
	fingerprint.Read([]byte("\nevery watch in our warehouse is yours for a tenth of its price")).Describe(&m)
	path := filepath.Join(t.TempDir(), FileName)
	if err := os.WriteFile(path, fmt.Appendf(nil, "%s\nfingerprint %x\n", old, []byte(m.Keys[0].Fingerprint)), 0o600); err != nil {
		t.Fatal(err)
	}
	var logged strings.Builder
	f, err := Open(path, slog.New(slog.NewTextHandler(&logged, nil)))
	if err != nil || f.List().Len() != 2 || !strings.Contains(logged.String(), old) || strings.Count(logged.String(), "WARN") != 1 {
		t.Errorf("%v; logged %s", err, &logged)
	}
}
