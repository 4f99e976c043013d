package udploop

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

const (
	routineBatchSize = 32
	// routineSlotBytes holds one datagram. Without receive offload, the kernel splits what it has joined.
	routineSlotBytes = 1280
)

// routineQueue is a second socket on a port. It is in no poller, so what the kernel selects it for wakes no thread.
type routineQueue struct {
	descriptor int
	receiveQueue
}

// SeparateRoutineInput implements Socket.
func (s *systemSocket) SeparateRoutineInput(lengthUnit uint32) bool {
	main := int(s.descriptor)
	family, familyErr := unix.GetsockoptInt(main, unix.SOL_SOCKET, unix.SO_DOMAIN)
	address, addressErr := unix.Getsockname(main)
	descriptor, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	if isIPv6Only, err := unix.GetsockoptInt(main, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY); err == nil {
		addressErr = errors.Join(addressErr, unix.SetsockoptInt(descriptor, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, isIPv6Only))
	}
	s.configureInput(descriptor)
	// The first socket was bound without SO_REUSEPORT, so that a port in use is an error.
	if errors.Join(familyErr, addressErr,
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
		unix.SetsockoptInt(main, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
	) != nil || unix.Bind(descriptor, address) != nil || attachRoutineFilter(main, lengthUnit) != nil {
		_ = unix.Close(descriptor)
		return false
	}
	s.routine = &routineQueue{descriptor, receiveQueue{newReceiveCall(routineBatchSize, routineSlotBytes), time.Now()}}
	s.sendDescriptor = uintptr(descriptor) // Go's poller gets an event for each datagram that has left one of its sockets.
	return true
}

// attachRoutineFilter makes the kernel select the port's second socket for routine datagrams.
func attachRoutineFilter(descriptor int, lengthUnit uint32) error {
	const formAndFixedBits = 0xc0
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 0},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: formAndFixedBits, Jt: 4},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: lengthUnit},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: 0, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
	}
	return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}
