package admin

import "runtime/debug"

// release is set by the linker, for a package.
var release string

// Version names this build: its release or tag, or else its commit.
func Version() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
