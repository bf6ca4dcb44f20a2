package pb

import (
	"net/netip"
	"strings"
)

// Machine returns the host of a node's address, in one spelling. Nodes with the same host fail together.
func Machine(address string) string {
	if parsed, err := netip.ParseAddrPort(address); err == nil {
		return parsed.Addr().Unmap().String()
	}
	host, _, _ := strings.Cut(address, ":")
	return strings.ToLower(strings.TrimSuffix(host, "."))
}
