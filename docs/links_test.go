package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	relativeLink = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	heading      = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuation  = regexp.MustCompile(`[^\pL\pN _-]`)
)

func TestEveryRelativeLinkLeadsSomewhere(t *testing.T) {
	root := os.DirFS("..")
	for _, pattern := range []string{"*.md", "docs/*.md", "contrib/*/*.md", "journal/README.md", "journal/bugs/README.md"} {
		pages, _ := fs.Glob(root, pattern)
		if len(pages) == 0 {
			t.Errorf("no page matches %s", pattern)
		}
		for _, page := range pages {
			for _, link := range deadLinks(t, root, page) {
				t.Errorf("%s links to %s, which is not there", page, link)
			}
		}
	}
}

func TestMissingFilesAndHeadingsAreFound(t *testing.T) {
	root := fstest.MapFS{
		"a.md":      {Data: []byte("# 1. A node's `log`\n")},
		"docs/b.md": {Data: []byte("## Here\n[](#here) [](../a.md#1-a-nodes-log) [](..) [](https://example.org/) [](a.md) [](#there) [](../a.md#here)")},
	}
	got, want := deadLinks(t, root, "docs/b.md"), []string{"a.md", "#there", "../a.md#here"}
	if !slices.Equal(got, want) {
		t.Errorf("dead links: %q, want %q", got, want)
	}
}

func deadLinks(t *testing.T, root fs.FS, page string) (dead []string) {
	text, err := fs.ReadFile(root, page)
	if err != nil {
		t.Fatal(err)
	}
	for _, link := range relativeLink.FindAllStringSubmatch(string(text), -1) {
		file, anchor, _ := strings.Cut(link[1], "#")
		target := page
		if file != "" {
			target = path.Join(path.Dir(page), file)
		}
		if _, err := fs.Stat(root, target); err != nil || anchor != "" && !hasAnchor(root, target, anchor) {
			dead = append(dead, link[1])
		}
	}
	return dead
}

// hasAnchor names headings as GitHub does.
func hasAnchor(root fs.FS, page, anchor string) bool {
	text, _ := fs.ReadFile(root, page) // What cannot be read has no anchors.
	return slices.ContainsFunc(heading.FindAllStringSubmatch(string(text), -1), func(h []string) bool {
		return anchor == strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-")
	})
}
