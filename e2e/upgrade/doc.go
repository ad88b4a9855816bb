// Package upgrade tests that what an earlier release stored still opens, whole, and that its network can be upgraded while it runs.
//
// Each zip file in testdata has the folders of a small network, as that commit's programs left them when they were
// killed, and what those had answered just before. Never write one again. Those named "late" have mail that was
// confirmed and not yet listed, and the one named "unlisted" has mail that its release had given up.
// For a new release, add its own:
//
//	go test ./e2e/upgrade -run WriteGolden -timeout 20m -write COMMIT
package upgrade
