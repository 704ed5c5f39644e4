package version

import "runtime/debug"

// Release is the number of this release. The packages and the chart take theirs from here, and CHANGELOG.md lists
// the earlier ones. It is a variable so that `packaging -version` can give a fork or a candidate its own.
var Release = "0.12.0"

// Name is Release, and for a build from a checkout also its commit, as in "0.12.0+1a2b3c4d".
// Builds between two releases could not otherwise be told apart.
func Name() string { return Release + commit }

var commit = func() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, s := range info.Settings {
			if s.Key == "vcs.revision" {
				return "+" + s.Value[:min(8, len(s.Value))]
			}
		}
	}
	return ""
}()
