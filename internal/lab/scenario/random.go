package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

// Each concern draws from its own stream, so that changing the version mix, the
// subscriber count or a fault leaves the other parts of the trace as they were.
const (
	topologyStream uint64 = iota
	versionStream
	nameStream
	publisherStream
	subscriberStream
	churnTimeStream
	faultStream
	variationStream
	silenceStream
	standbyStream
	viewerStream
)

func (s *Scenario) newRandom(stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(s.Seed), stream))
}

func selectElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func shuffleElements[T any](random *rand.Rand, elements []T) {
	random.Shuffle(len(elements), func(i, j int) { elements[i], elements[j] = elements[j], elements[i] })
}

// zipfDistribution holds cumulative weights by rank. Unlike rand.Zipf, it allows exponents of 1 and less.
type zipfDistribution []float64

func newZipfDistribution(rankCount int, exponent float64) zipfDistribution {
	weights := make(zipfDistribution, rankCount)
	total := 0.0
	for rank := range weights {
		total += math.Pow(float64(rank+1), -exponent)
		weights[rank] = total
	}
	return weights
}

func (z zipfDistribution) drawRank(random *rand.Rand) int {
	rank, _ := slices.BinarySearch(z, random.Float64()*z[len(z)-1])
	return rank
}

var (
	tenants = []string{"acme", "arena-tv", "campus", "citycams", "gamecast", "globalnews", "marketwatchers", "playfield", "radio9", "studio-north"}
	topics  = []string{"chess", "concert", "cooking", "esports", "football", "keynote", "lecture", "news", "speedrun", "talk", "traffic", "weather"}
	sources = []string{"camera", "camera-2", "main", "microphone", "screen"}
)

// drawName returns a name of 20 to 90 bytes, with the shared prefixes and opaque IDs of real services.
func drawName(random *rand.Rand) string {
	tenant, topic := selectElement(random, tenants), selectElement(random, topics)
	switch random.IntN(4) {
	case 0:
		return fmt.Sprintf("live/%s/%010x", tenant, random.Uint64()>>24)
	case 1:
		return fmt.Sprintf("live/%s/%s/channel-%d", tenant, topic, random.IntN(1e7))
	case 2:
		return fmt.Sprintf("events/%s/%s-%06x/%s.hang", tenant, topic, random.Uint32()>>8, selectElement(random, sources))
	default:
		return fmt.Sprintf("rooms/%s/%08x-%04x-4%03x-a%03x-%012x/participant-%08x/%s", tenant, random.Uint32(), random.Uint32()>>16,
			random.Uint32()>>20, random.Uint32()>>20, random.Uint64()>>16, random.Uint32(), selectElement(random, sources))
	}
}
