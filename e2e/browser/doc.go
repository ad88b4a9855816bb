// Package browser tests the status page and the demo's live view in Debian's
// headless Chromium, on running networks. It has only tests, behind the build
// tag "mail"; `make test-mail` installs Chromium and runs them.
//
// To look at what they see:
//
//	go test -tags mail ./e2e/browser -args -screenshots "$PWD/out"
package browser
