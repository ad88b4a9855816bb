// Package mail tests running networks against Debian's mail software. It has
// only tests, behind the build tag "mail"; `make test-mail` installs what they
// need and runs them.
//
// Each program runs as a private instance, with its own folder and loopback
// address, and ends with its test.
package mail
