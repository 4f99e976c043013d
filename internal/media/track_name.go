package media

import (
	"strings"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

// nestingSeparator encloses the rest of the namespace in the name of a track that a broadcast serves for a longer namespace.
const nestingSeparator = "\x00"

// NestTrackName returns the name in the log of a track whose namespace continues with suffix after the name of its broadcast.
func NestTrackName(suffix, trackName string) string {
	if suffix == "" && !strings.HasPrefix(trackName, nestingSeparator) {
		return trackName
	}
	return nestingSeparator + suffix + nestingSeparator + trackName
}

// SplitTrackName is the inverse of NestTrackName.
func SplitTrackName(name string) (suffix, trackName string) {
	if rest, isNested := strings.CutPrefix(name, nestingSeparator); isNested {
		suffix, trackName, _ = strings.Cut(rest, nestingSeparator)
		return suffix, trackName
	}
	return "", name
}

// GetNamespace returns the name to which a block applies: t.Broadcast, followed by the suffix of a nested t.Name.
func (t Track) GetNamespace() string {
	suffix, _ := SplitTrackName(t.Name)
	return v1.JoinPath(t.Broadcast, suffix)
}
