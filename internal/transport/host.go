package transport

import "net/netip"

// GetHostPrefix returns the part of address that one host cannot choose: all of an IPv4 address, or 64 bits of an IPv6 address.
func GetHostPrefix(address netip.Addr) netip.Prefix {
	address = address.Unmap()
	return netip.PrefixFrom(address, min(address.BitLen(), 64)).Masked()
}
