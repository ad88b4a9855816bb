package knownbug

import (
	"os"
	"strings"
	"testing"
)

const outcome = "KNOWNBUG_OUTCOME"

// Each case runs TestMarked in a child, whose environment says how that ends.
func TestAMarkedTestPassesOnlyWhileItFailsForItsReason(t *testing.T) {
	t.Setenv(show, "")
	for _, tc := range []struct{ name, want string }{
		{"reason", ""},
		{"fixed", "no longer fails"},
		{"skipped", "no longer fails"},
		{"other", "fails, but not with"},
		{"panic", "panics or hangs"},
		{"aside", ""},
		{"second", "which its mark does not name"},
	} {
		t.Run(tc.name, func(t *testing.T) {
			cmd := child(t)
			cmd.Args = []string{cmd.Path, "-test.run=^TestMarked$"}
			cmd.Env = append(os.Environ(), outcome+"="+tc.name)
			output, err := cmd.CombinedOutput()
			if (err == nil) != (tc.want == "") || !strings.Contains(string(output), tc.want) {
				t.Errorf("got %v, want %q:\n%s", err, tc.want, output)
			}
		})
	}
}

func TestMarked(t *testing.T) {
	if Open(t, "X1", `the sum is \d+`, `^\d+ cases$`) {
		return
	}
	switch os.Getenv(outcome) {
	case "fixed":
	case "skipped":
		t.Skip("the sum is 5")
	case "other":
		t.Error("the setup failed")
	case "aside":
		t.Log("3 cases")
		t.Error("the sum is 5")
	case "second":
		t.Error("the sum is 5")
		t.Error("the product is 7")
	case "panic":
		panic("the sum is 5")
	default:
		t.Error("the sum is 5")
	}
}
