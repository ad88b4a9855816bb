package mailbox

import (
	"compress/gzip"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
)

const (
	fromLine = "From ada@one.example Mon Jan  4 21:00:00 2027\n"
	letter   = "Subject: true\n\nHello.\nFrom here on\nNote: this is text.\n"
)

func gzipped(text string) string {
	var packed strings.Builder
	w := gzip.NewWriter(&packed)
	fmt.Fprint(w, text)
	w.Close()
	return packed.String()
}

func TestAMailboxIsReadWholeOrRefused(t *testing.T) {
	thrice := func(message string) map[string]string { return map[string]string{"box": strings.Repeat(message, 3)} }
	box := strings.Repeat(fromLine+letter+"\n", 3)
	for name, tc := range map[string]struct {
		files   map[string]string
		refusal string
	}{
		"no blank lines":       {files: thrice(fromLine + letter)},
		"a header's date":      {files: thrice("From ada@one.example Mon, 04 Jan 2027 21:00:00 +0000\n" + letter + "\n")},
		"an ISO date":          {files: thrice("From ada@one.example 2027-01-04T21:00:00Z\n" + letter + "\n")},
		"no date":              {files: thrice("From MAILER-DAEMON\n" + letter + "\n")},
		"no sender":            {files: thrice("From  Mon Jan  4 21:00:00 2027\n" + letter + "\n")},
		"two separators":       {files: thrice(fromLine + fromLine + letter + "\n")},
		"joined, with marks":   {files: thrice("\ufeff" + fromLine + letter)},
		"compressed":           {files: map[string]string{"box": gzipped(box)}},
		"and a false length":   {files: map[string]string{"box": gzipped(strings.Replace(box, "true\n", "true\nContent-Length: 9000\n", 1))}},
		"partly compressed":    {files: map[string]string{"box/cur/1": letter, "box/cur/2": gzipped(letter), "box/new/3": gzipped(letter)}},
		"beside other files":   {files: map[string]string{"box/In": box, "box/In.msf": "// <!--", "box/Out": "", "box/notes": "Buy milk."}},
		"compressed, and cut":  {map[string]string{"box": gzipped(box)[:60]}, "unexpected EOF"},
		"compressed by zstd":   {map[string]string{"box/cur/1": letter, "box/cur/2": "\x28\xb5\x2f\xfd"}, "cur/2: it is compressed by zstd"},
		"a damaged message":    {map[string]string{"box/cur/1": letter, "box/cur/2": "\x00\x00"}, "cur/2 is not mail"},
		"named, but not mail ": {map[string]string{"box": "Buy milk."}, `box is not mail: its first line, "Buy milk."`},
	} {
		dir, files := t.TempDir(), fstest.MapFS{}
		for name, text := range tc.files {
			files[name] = &fstest.MapFile{Data: []byte(text)}
		}
		if err := os.CopyFS(dir, files); err != nil {
			t.Fatal(err)
		}
		var got string
		err := Walk(filepath.Join(dir, "box"), func(m Message) error {
			got += Describe(m.Raw).Subject + " "
			return nil
		})
		if tc.refusal == "" && (err != nil || got != "true true true ") || !strings.Contains(fmt.Sprint(err), tc.refusal) {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}

func TestALinkedMessageIsReadOnce(t *testing.T) {
	outside, dir := filepath.Join(t.TempDir(), "1"), t.TempDir()
	for i, target := range []string{outside, filepath.Join(dir, "2")} {
		if os.WriteFile(target, []byte(letter), 0o644) != nil || os.Symlink(target, fmt.Sprint(dir, "/link", i)) != nil {
			t.Fatal("cannot write the folder")
		}
	}
	read := 0
	if err := Walk(dir, func(Message) error { read++; return nil }); err != nil || read != 2 {
		t.Errorf("read %d of 2: %v", read, err)
	}
}
