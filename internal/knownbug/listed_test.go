package knownbug

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestTheKnownIssuesNameEveryOpenBugAndNoOther(t *testing.T) {
	root := os.DirFS("../..")
	marked := map[string]string{} // each test's bug
	markOrTest := regexp.MustCompile(`(?m)^func (Test\w+)|knownbug\.Open\w*\(t, "(\w+)"`)
	for _, dir := range []string{"client", "e2e", "internal"} {
		err := fs.WalkDir(root, dir, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, "_test.go") {
				return err
			}
			source, err := fs.ReadFile(root, path)
			var test string
			for _, found := range markOrTest.FindAllStringSubmatch(string(source), -1) {
				if found[1] != "" {
					test = found[1]
				} else {
					marked[test] = found[2]
				}
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	page, err := fs.ReadFile(root, "docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	named := map[string]string{}
	for _, row := range regexp.MustCompile(`(?m)^\| ([A-Z]\d+) .*`).FindAllStringSubmatch(string(page), -1) {
		for _, test := range regexp.MustCompile(`\bTest\w+`).FindAllString(row[0], -1) {
			named[test] = row[1]
		}
	}
	for test, bug := range marked {
		if named[test] != bug {
			t.Errorf("docs/known-issues.md lacks %s, with %s", bug, test)
		}
	}
	for test, bug := range named {
		if marked[test] != bug {
			t.Errorf("docs/known-issues.md has %s as open, but %s is not marked", bug, test)
		}
	}
}
