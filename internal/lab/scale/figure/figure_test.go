package figure

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"tallyfold.org/tallyfold/internal/lab/scale"
)

// TestTheDocumentsFiguresAreOfItsResults keeps anyone from editing either by hand.
func TestTheDocumentsFiguresAreOfItsResults(t *testing.T) {
	const dir = "../../../../docs/scale"
	paths, _ := filepath.Glob(dir + "/*.json") // The pattern is well formed.
	results := make([]*scale.Result, len(paths))
	for i, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if err := json.Unmarshal(text, &results[i]); err != nil {
			t.Fatalf("%s: %v", path, err)
		}
	}
	files, err := Files(results)
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range files {
		if got, err := os.ReadFile(filepath.Join(dir, name)); err != nil || string(got) != want {
			t.Errorf("docs/scale/%s is not what the results give; run `tallylab sim plot docs/scale docs/scale/*.json`", name)
		}
	}
}
