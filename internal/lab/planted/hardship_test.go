package planted

import (
	"cmp"
	"os/exec"
	"strings"
	"testing"
)

func TestHardshipsCatchPlantedBugs(t *testing.T) {
	bugs := hardships(t)
	if testing.Short() {
		bugs = bugs[:1]
	}
	for _, b := range bugs {
		t.Run(b.Name, func(t *testing.T) {
			t.Parallel()
			overlay, err := b.plant(t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			test := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-timeout=0", "-overlay", overlay, "-run", b.Test, root+"/internal/lab/"+cmp.Or(b.In, "sim"))
			if output, err := test.CombinedOutput(); err == nil || !strings.Contains(string(output), b.Says) {
				t.Errorf("%s did not fail saying %q:\n%.2000s", b.Test, b.Says, output)
			}
		})
	}
}
