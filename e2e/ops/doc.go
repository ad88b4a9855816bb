// Package ops tests what an operator installs: the Debian package, the systemd
// units and the Prometheus files. Its tests are behind the build tag mail, since
// they need Debian's programs; `make test-mail` installs those and runs them.
package ops
