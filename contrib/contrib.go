// Package contrib gives the program those of these files that it installs.
package contrib

import _ "embed" // For the directive.

// RspamdLua is rspamd/tallyfold.lua.
//
//go:embed rspamd/tallyfold.lua
var RspamdLua string
