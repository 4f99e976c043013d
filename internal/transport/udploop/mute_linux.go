package udploop

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// EnableMuting implements Socket. Go's poller reports each event of its descriptors, whether or
// not a goroutine waits. The socket therefore leaves it, for an epoll instance that takes its position.
func (s *systemSocket) EnableMuting() bool {
	descriptor, duplicateErr := unix.FcntlInt(s.descriptor, unix.F_DUPFD_CLOEXEC, 0)
	poller, pollerErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if errors.Join(duplicateErr, pollerErr,
		unix.SetNonblock(poller, true), unix.EpollCtl(poller, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN}),
	) != nil {
		_, _ = unix.Close(descriptor), unix.Close(poller) // One that has failed is -1.
		return false
	}
	_ = s.polledFile.Close() // descriptor keeps the socket open.
	file := os.NewFile(uintptr(poller), "epoll")
	s.rawFile, _ = file.SyscallConn() // It fails only for a nil file.
	if s.routine == nil {
		s.sendDescriptor = uintptr(descriptor)
	}
	s.polledFile, s.pollerDescriptor, s.descriptor = file, uintptr(poller), uintptr(descriptor)
	return true
}

// SetMuted implements Socket.
func (s *systemSocket) SetMuted(isMuted bool) {
	event := unix.EpollEvent{Events: unix.EPOLLIN}
	if isMuted {
		event.Events = 0
	}
	// It allocates nothing, so it fails only for an invalid descriptor.
	_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_CTL, s.pollerDescriptor, unix.EPOLL_CTL_MOD, s.descriptor, uintptr(unsafe.Pointer(&event)), 0, 0)
}
