package clientlisten

import (
	"context"
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxShardCount bounds the shards, of which there is one per core.
const maxShardCount = 32

// bindShards returns count sockets on the address of first, in order of shard index. first
// was bound without SO_REUSEPORT, so that a port in use is an error. A failure closes all sockets.
func bindShards(first *net.UDPConn, count int) (sockets []*net.UDPConn, err error) {
	sockets = []*net.UDPConn{first}
	if count == 1 {
		return sockets, nil
	}
	sharePort := func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	}
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error { return configureDescriptor(raw, sharePort) }}
	for err = configureSocket(first, sharePort); err == nil && len(sockets) < count; {
		var next net.PacketConn
		if next, err = config.ListenPacket(context.Background(), "udp", first.LocalAddr().String()); err == nil {
			sockets = append(sockets, next.(*net.UDPConn))
		}
	}
	err = errors.Join(err, configureSocket(first, func(descriptor int) error { return attachShardSelector(descriptor, count) }))
	if err != nil {
		for _, socket := range sockets {
			socket.Close()
		}
	}
	return sockets, err
}

// attachShardSelector makes the kernel select the socket by the first byte of a packet's destination connection ID.
// A session therefore keeps its shard when its address changes.
func attachShardSelector(descriptor, count int) error {
	const loadByte, longHeaderBit = unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, 0x80
	program := []unix.SockFilter{
		{Code: loadByte, K: 0},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: longHeaderBit, Jf: 2},
		{Code: loadByte, K: 6}, // After the flags, the version and the ID's length.
		{Code: unix.BPF_JMP | unix.BPF_JA, K: 1},
		{Code: loadByte, K: 1},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(count)},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
	return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}

func configureSocket(conn *net.UDPConn, configure func(descriptor int) error) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	return configureDescriptor(raw, configure)
}

func configureDescriptor(raw syscall.RawConn, configure func(descriptor int) error) (err error) {
	controlErr := raw.Control(func(descriptor uintptr) { err = configure(int(descriptor)) })
	return errors.Join(controlErr, err)
}
