package knownbug

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

const issues, limits = "docs/known-issues.md", "docs/limits.md"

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
	named := map[string]string{}
	for _, name := range []string{issues, limits} {
		page, err := fs.ReadFile(root, name)
		if err != nil {
			t.Fatal(err)
		}
		for _, row := range regexp.MustCompile(`(?m)^\| ([A-Z]\d+) .*`).FindAllStringSubmatch(string(page), -1) {
			bug, tests := row[1], regexp.MustCompile(`\bTest\w+`).FindAllString(row[0], -1)
			if name == limits && len(tests) == 0 {
				t.Errorf("%s has no test of %s", name, bug)
			}
			for _, test := range tests {
				if named[test] != "" {
					t.Errorf("%s is named twice", test)
				}
				named[test] = bug
				if marked[test] != bug {
					t.Errorf("%s has %s as open, but %s is not marked", name, bug, test)
				}
			}
		}
	}
	for test, bug := range marked {
		if named[test] != bug {
			t.Errorf("neither %s nor %s has %s, with %s", issues, limits, bug, test)
		}
	}
}
