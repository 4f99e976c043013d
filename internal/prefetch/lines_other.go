//go:build !amd64

package prefetch

func prefetchLines(_, _ uintptr) {}
