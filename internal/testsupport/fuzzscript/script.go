// Package fuzzscript reads a fuzzer's input as a sequence of choices, for stateful fuzz targets.
package fuzzscript

import (
	"math/rand/v2"
	"testing"
)

// Script is the unread input. Once it is empty, every choice is zero.
type Script []byte

// AddRandomSeeds adds seedCount reproducible inputs of byteCount to the corpus of f.
func AddRandomSeeds(f *testing.F, seedCount, byteCount int) {
	random := rand.NewChaCha8([32]byte{})
	for range seedCount {
		seed := make([]byte, byteCount)
		_, _ = random.Read(seed) // It never fails.
		f.Add(seed)
	}
}

// TakeBytes returns at most byteCount bytes, which the caller must not change.
func (s *Script) TakeBytes(byteCount int) (data []byte) {
	byteCount = min(byteCount, len(*s))
	data, *s = (*s)[:byteCount:byteCount], (*s)[byteCount:]
	return data
}

// TakeIndex returns a number below count, which is at most 256.
func (s *Script) TakeIndex(count int) int {
	if data := s.TakeBytes(1); len(data) > 0 {
		return int(data[0]) % count
	}
	return 0
}

// TakeBool is true for one in period of all inputs.
func (s *Script) TakeBool(period int) bool { return s.TakeIndex(period) == period-1 }

// TakeNumber returns a number below 1<<maxBits. Small numbers and those next to a power of two are likely.
func (s *Script) TakeNumber(maxBits int) int64 {
	number := int64(s.TakeIndex(256))
	switch {
	case number < 128:
		number %= 16
	case number < 224:
		number = int64(s.TakeIndex(256)) << (number % 10)
	default:
		number = 1<<s.TakeIndex(maxBits+1) + number%4 - 2
	}
	return min(max(number, 0), 1<<maxBits-1)
}

// TakeElement returns one of elements.
func TakeElement[Element any](s *Script, elements ...Element) Element {
	return elements[s.TakeIndex(min(len(elements), 256))]
}
