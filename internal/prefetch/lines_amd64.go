package prefetch

func prefetchLines(start, end uintptr)
