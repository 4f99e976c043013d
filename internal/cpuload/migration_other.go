//go:build !linux

package cpuload

func leaveProcessor() {}
