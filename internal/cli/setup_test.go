package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestSetupKeepsTheOperatorsOwnMilterFlags(t *testing.T) {
	packaged, err := os.ReadFile("../../contrib/systemd/tallyfold-milter.default")
	if err != nil {
		t.Fatal(err)
	}
	const own = `--action reject --listen=unix:/run/milter`
	for _, tc := range []struct {
		was   string
		hosts []string
		want  string
	}{
		{`""`, nil, "--listen 127.0.0.1:7402 --scan 127.0.0.1:7403"},
		{`"` + own + `"`, nil, own + " --scan 127.0.0.1:7403"},
		{`'` + own + `'` + "\r", []string{"10.0.0.0/29"}, "--action reject --listen :7402 --scan :7403 --allow-from 10.0.0.0/29"},
		{`"--scan :7403 --listen :7402 --allow-from 10.0.0.1"`, nil, "--scan :7403 --listen :7402 --allow-from 10.0.0.1"},
	} {
		path := filepath.Join(t.TempDir(), "defaults")
		with := func(value string) string {
			return strings.Replace(string(packaged), `MILTER_OPTIONS=""`, "MILTER_OPTIONS="+value, 1)
		}
		err := os.WriteFile(path, []byte(with(tc.was)), 0o644)
		for i := 0; i < 2 && err == nil; i++ {
			err = setupOptions{hosts: tc.hosts}.writeMilterDefaults(path)
		}
		if got, _ := os.ReadFile(path); err != nil || string(got) != with(`"`+tc.want+`"`) {
			t.Errorf("%s became %s (%v)", tc.was, got, err)
		}
	}
}
