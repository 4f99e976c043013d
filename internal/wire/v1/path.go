package v1

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"unicode/utf8"
)

// NormalizePath removes leading and trailing slashes and collapses repeated ones.
func NormalizePath(path string) string {
	if isNormalPath([]byte(path)) {
		return path
	}
	return string(appendNormalPath(nil, []byte(path)))
}

// CheckPath returns an error if a normalized path is not UTF-8 or exceeds a limit.
func CheckPath(path string) error {
	if !utf8.ValidString(path) {
		return fmt.Errorf("path %q is not valid UTF-8", path)
	}
	return CheckPathLimits([]byte(path))
}

// CheckPathLimits returns an ErrNameLimit if a normalized path exceeds MaxNameBytes or MaxPathSegments.
func CheckPathLimits(path []byte) error {
	if len(path) <= 2*MaxPathSegments { // Too short for MaxPathSegments+1 segments.
		return nil
	}
	if len(path) > MaxNameBytes {
		return fmt.Errorf("%w: path has %d bytes, the limit is %d", ErrNameLimit, len(path), MaxNameBytes)
	}
	if segmentCount := bytes.Count(path, []byte{'/'}) + 1; segmentCount > MaxPathSegments {
		return fmt.Errorf("%w: path has %d segments, the limit is %d", ErrNameLimit, segmentCount, MaxPathSegments)
	}
	return nil
}

// CheckTrackName returns an error if name is not UTF-8 or exceeds MaxNameBytes.
func CheckTrackName(name string) error {
	if len(name) > MaxNameBytes {
		return fmt.Errorf("%w: track name has %d bytes, the limit is %d", ErrNameLimit, len(name), MaxNameBytes)
	}
	if !utf8.ValidString(name) {
		return fmt.Errorf("track name %q is not valid UTF-8", name)
	}
	return nil
}

// CutPrefix reports whether prefix matches whole segments at the start of path,
// and returns the rest of path without its leading slash. Both must be normalized.
func CutPrefix[Path string | []byte](path Path, prefix string) (suffix Path, isMatch bool) {
	switch {
	case prefix == "":
		return path, true
	case len(path) < len(prefix) || string(path[:len(prefix)]) != prefix:
		return path[:0], false
	case len(path) == len(prefix):
		return path[:0], true
	case path[len(prefix)] == '/':
		return path[len(prefix)+1:], true
	}
	return path[:0], false
}

// HasPrefix reports whether prefix matches whole segments at the start of path. Both must be normalized.
func HasPrefix[Path string | []byte](path Path, prefix string) bool {
	_, isMatch := CutPrefix(path, prefix)
	return isMatch
}

// JoinPath is the inverse of CutPrefix.
func JoinPath(prefix, suffix string) string {
	switch {
	case prefix == "":
		return suffix
	case suffix == "":
		return prefix
	}
	return prefix + "/" + suffix
}

// AppendJoinedPath appends JoinPath(prefix, suffix) to buffer.
func AppendJoinedPath(buffer []byte, prefix string, suffix []byte) []byte {
	buffer = append(buffer, prefix...)
	if prefix != "" && len(suffix) > 0 {
		buffer = append(buffer, '/')
	}
	return append(buffer, suffix...)
}

func isNormalPath(path []byte) bool {
	return len(path) == 0 || path[0] != '/' && path[len(path)-1] != '/' && !bytes.Contains(path, []byte("//"))
}

// isNormalASCIIPath checks eight bytes at a time. It returns false for a path shorter than that.
func isNormalASCIIPath(path []byte) bool {
	const lowBits, highBits = 0x0101010101010101, 0x8080808080808080
	lastOffset := len(path) - 8
	if lastOffset < 0 || path[0] == '/' || path[len(path)-1] == '/' {
		return false
	}
	var violations uint64
	// Consecutive words overlap by one byte, so every pair of bytes is inside one word.
	for offset := 0; offset < lastOffset+7; offset += 7 {
		word := binary.LittleEndian.Uint64(path[min(offset, lastOffset):])
		// Adding 0x7f sets the high bit of every ASCII byte except zero.
		slashes := ^((word ^ '/'*lowBits) + 0x7f*lowBits)
		violations |= word | slashes&(slashes>>8)
	}
	return violations&highBits == 0
}

func appendNormalPath(buffer, path []byte) []byte {
	previous := byte('/')
	for _, character := range bytes.TrimRight(path, "/") {
		if character != '/' || previous != '/' {
			buffer = append(buffer, character)
		}
		previous = character
	}
	return buffer
}
