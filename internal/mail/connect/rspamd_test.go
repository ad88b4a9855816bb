package connect

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestRulesInRspamdsOlderPlaceStayInForce(t *testing.T) {
	dir := t.TempDir()
	older := filepath.Join(dir, "lua", "rspamd.local.lua")
	if err := errors.Join(os.Mkdir(filepath.Dir(older), 0o755), os.WriteFile(older, []byte("own()\n"), 0o644), os.WriteFile(dir+"/rspamd.conf", nil, 0o644)); err != nil {
		t.Fatal(err)
	}
	changes, err := Rspamd(dir).Plan(false, "")
	if err != nil || len(changes) != 2 || changes[1].Path != older || !strings.HasPrefix(*changes[1].Now, "own()\ndofile(") {
		t.Errorf("%v: %+v", err, changes)
	}
}
