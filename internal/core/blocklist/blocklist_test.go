package blocklist

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/relaymesh/relaymesh/internal/wire/v1"
)

func TestMatchesNameAgreesWithHasPrefix(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generateName := func() string {
		segments := make([]string, 1+random.IntN(4))
		for index := range segments {
			segments[index] = strings.Repeat("ab"[random.IntN(2):][:1], 1+random.IntN(9))
		}
		return strings.Join(segments, "/")
	}
	for _, prefixCount := range []int{0, 1, 5, 40} {
		var prefixes []string
		for range prefixCount {
			prefixes = append(prefixes, generateName())
		}
		list, names := New(prefixes), slices.Clone(prefixes)
		for range 5000 {
			names = append(names, generateName())
		}
		for _, name := range names {
			for _, candidate := range []string{name, name + "/c", name + "c"} {
				expected := slices.ContainsFunc(prefixes, func(prefix string) bool { return v1.HasPrefix(candidate, prefix) })
				require.Equal(t, expected, list.MatchesName(candidate), "name %q, prefixes %q", candidate, prefixes)
			}
		}
	}
}

func BenchmarkMatchesName(b *testing.B) {
	for _, prefixCount := range []int{1, 1000} {
		var prefixes, names []string
		for index := range prefixCount {
			prefixes = append(prefixes, fmt.Sprintf("live/tenant-%d/%s", index, strings.Repeat("x", 1+index%20)))
		}
		for index := range 1024 {
			names = append(names, fmt.Sprintf("live/tenant-%d/%016x", index%50, index))
		}
		list := New(prefixes)
		b.Run(fmt.Sprint(prefixCount), func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				list.MatchesName(names[index%1024])
			}
		})
	}
}
