//go:build !linux

package cpuload

func readProcessorTimes() processorTimes { return processorTimes{} }
