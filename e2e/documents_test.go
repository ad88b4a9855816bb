package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

func TestContributingNamesFilesThatExist(t *testing.T) {
	text, err := os.ReadFile("../CONTRIBUTING.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range regexp.MustCompile("`([a-z/_]+\\.go)`").FindAllSubmatch(text, -1) {
		_, inRoot := os.Stat(filepath.Join("..", string(name[1])))
		_, inInternal := os.Stat(filepath.Join("../internal", string(name[1])))
		if inRoot != nil && inInternal != nil {
			t.Errorf("CONTRIBUTING.md names %s, which does not exist", name[1])
		}
	}
}
