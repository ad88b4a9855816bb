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
		{`'--action reject --listen=127.0.0.1:7402'` + "\r", []string{"10.0.0.0/29"}, "--action reject --listen :7402 --scan :7403 --allow-from 10.0.0.0/29"},
		{`--listen=10.0.0.1:9000`, []string{"10.0.0.0/29"}, "--listen=10.0.0.1:9000 --scan :7403 --allow-from 10.0.0.0/29"},
		{`"--scan :7403 --listen :7402 --allow-from 10.0.0.1"`, nil, "--scan :7403 --listen :7402 --allow-from 10.0.0.1"},
	} {
		path := filepath.Join(t.TempDir(), "defaults")
		with := func(value string) string {
			return strings.Replace(string(packaged), `MILTER_OPTIONS=""`, "MILTER_OPTIONS="+value, 1)
		}
		err := os.WriteFile(path, []byte(with(tc.was)), 0o644)
		for i := 0; i < 2 && err == nil; i++ {
			_, err = setupOptions{hosts: tc.hosts}.writeMilterDefaults(path)
		}
		if got, _ := os.ReadFile(path); err != nil || string(got) != with(`"`+tc.want+`"`) {
			t.Errorf("%s became %s (%v)", tc.was, got, err)
		}
	}
}

func TestSetupLeavesMilterFlagsThatItCannotKeep(t *testing.T) {
	for _, was := range []string{
		"MILTER_OPTIONS=\"--action reject \\\n  --timeout 3s\"\n", "MILTER_OPTIONS='--action reject\n  --timeout 3s'\n", "MILTER_OPTIONS=--action \\\nreject\n",
		"MILTER_OPTIONS=\"--state '/a b'\"\n", "MILTER_OPTIONS=\"--action reject'\n", "MILTER_OPTIONS='$A'\n", "A=1 \\\nMILTER_OPTIONS=\"\"\n",
		"MILTER_OPTIONS=\"--listen unix:/run/milter\"\n", "MILTER_OPTIONS=\"--scan 127.0.0.1:9000\"\n",
	} {
		path := filepath.Join(t.TempDir(), "defaults")
		if err := os.WriteFile(path, []byte(was), 0o644); err != nil {
			t.Fatal(err)
		}
		_, err := setupOptions{hosts: []string{"10.0.0.0/29"}}.writeMilterDefaults(path)
		if got, _ := os.ReadFile(path); err == nil || !strings.Contains(err.Error(), "MILTER_OPTIONS") || string(got) != was {
			t.Errorf("%q became %q (%v)", was, got, err)
		}
	}
}
