// Package expect marks tests that are known to fail. Such a test still runs,
// and fails the build once it passes, so that the mark cannot outlive the fault.
package expect

import "testing"

// Failure takes the verdict of a test that fails because of an open finding.
// Anything that goes wrong in setting the test up must fail it in the usual way.
func Failure(t testing.TB, finding string, verdict error) {
	t.Helper()
	if verdict == nil {
		t.Errorf("this was expected to fail because of %s, and passed: remove the mark", finding)
		return
	}
	t.Logf("fails as expected, because of %s: %v", finding, verdict)
}
