package program

import "runtime/debug"

// release is set by the linker in `make dist`.
var release string

// Version returns the release, or else what Go knows of the commit that was built.
func Version() string {
	if info, ok := debug.ReadBuildInfo(); ok && release == "" {
		return info.Main.Version
	}
	return release
}
