package udploop

import (
	"encoding/binary"
	"net/netip"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SocketAddress is the kernel's form of an address of either family.
type SocketAddress unix.RawSockaddrInet6

// getPortBytes returns the port, which has the same offset in both families.
func (a *SocketAddress) getPortBytes() []byte { return (*[2]byte)(unsafe.Pointer(&a.Port))[:] }

func (a *SocketAddress) getIPv4Address() *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(a))
}

// SetAddress requires a numeric zone, if any. A dual-stack socket accepts both families.
func (a *SocketAddress) SetAddress(address netip.AddrPort) {
	if host := address.Addr().Unmap(); host.Is4() {
		*a.getIPv4Address() = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: host.As4()}
	} else if *a = (SocketAddress{Family: unix.AF_INET6, Addr: host.As16()}); host.Zone() != "" {
		interfaceIndex, _ := strconv.ParseUint(host.Zone(), 10, 32)
		a.Scope_id = uint32(interfaceIndex)
	}
	binary.BigEndian.PutUint16(a.getPortBytes(), address.Port())
}

// ParseAddress returns an IPv4-mapped address as IPv4.
func (a *SocketAddress) ParseAddress() netip.AddrPort {
	host := netip.AddrFrom4(a.getIPv4Address().Addr)
	if a.Family == unix.AF_INET6 {
		if host = netip.AddrFrom16(a.Addr).Unmap(); a.Scope_id != 0 {
			host = host.WithZone(strconv.Itoa(int(a.Scope_id)))
		}
	}
	return netip.AddrPortFrom(host, binary.BigEndian.Uint16(a.getPortBytes()))
}
