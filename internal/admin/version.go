package admin

import "runtime/debug"

// releaseVersion is the number of the first entry of CHANGELOG.md.
const releaseVersion = "0.5.0"

// GetBuildVersion returns the release's number. A build from Git adds its commit, as in "0.4.0+0123456789ab", and ".dirty" for uncommitted changes.
func GetBuildVersion() string {
	var commit, modification string
	if info, found := debug.ReadBuildInfo(); found {
		for _, setting := range info.Settings {
			switch {
			case setting.Key == "vcs.revision":
				commit = "+" + setting.Value[:min(12, len(setting.Value))]
			case setting.Key == "vcs.modified" && setting.Value == "true":
				modification = ".dirty"
			}
		}
	}
	return releaseVersion + commit + modification
}
