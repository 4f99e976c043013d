package v1

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestCheckNameAcceptsOrdinaryNamesWithoutAllocating(t *testing.T) {
	for _, text := range []string{
		"", "a", "live/room 1/camera.hang", ".hidden/a/...", "a/.relaymesh", "a%2Fb/?#", "直播/é\uFFFD", "a\uFEFFb",
		strings.Repeat("x", MaxNameBytes), strings.Repeat("x/", MaxPathSegments-1) + "x",
	} {
		name := []byte(text)
		assert.NoError(t, CheckName(name), text)
		assert.Zero(t, testing.AllocsPerRun(1, func() { _ = CheckName(name) }), text)
	}
}

func TestCheckNameNamesTheCause(t *testing.T) {
	for name, expected := range map[string]string{
		`a\b`: `U+005C '\'`, `a\/b`: "U+005C", "*": "U+002A '*'", "a/b*": "U+002A",
		".": `segment "."`, "a/./b": `segment "."`, "a/..": `segment ".."`, "a//b": `segment ""`, "/a": `segment ""`, "a/": `segment ""`,
		"a\nb": "U+000A", "a\x00": "U+0000", "\x7f": "U+007F", "a\u0085": "U+0085", "a\xff": "UTF-8",
		"\uFEFFa": "U+FEFF", "a/\uFEFFb": "U+FEFF", "a\uFDD01": "U+FDD0", ".relaymesh": "reserved", ".relaymesh/a": "reserved",
	} {
		err := CheckName([]byte(name))
		assert.ErrorIs(t, err, ErrInvalidName, name)
		assert.ErrorContains(t, err, expected, name)
	}
	for _, name := range []string{strings.Repeat("x", MaxNameBytes+1), strings.Repeat("x/", MaxPathSegments) + "x"} {
		assert.ErrorIs(t, CheckName([]byte(name)), ErrNameLimit)
	}
}

func BenchmarkCheckName(b *testing.B) {
	name := []byte("tenant-17/room-2048/participant-31/camera")
	for b.Loop() {
		if err := CheckName(name); err != nil {
			b.Fatal(err)
		}
	}
}

func TestPlainNameHasOnlyValidSegments(t *testing.T) {
	for pair := range 1 << 16 {
		for offset := range 15 {
			name := []byte("abcdefghijklmnop")
			if name[offset], name[offset+1] = byte(pair), byte(pair>>8); !isPlainName(name) {
				continue
			}
			for segment := range strings.SplitSeq(string(name), "/") {
				if err := checkSegment([]byte(segment)); err != nil {
					t.Fatalf("isPlainName accepts %q: %v", name, err)
				}
			}
		}
	}
	assert.True(t, isPlainName([]byte("live/room 1/camera.hang~")))
}
