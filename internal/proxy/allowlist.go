package proxy

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
)

const defaultPort = 443

// destination is a name or an address, and a port.
type destination struct {
	name    string
	address netip.Addr
	port    uint16
}

// allowlist holds destinations. A name that starts with a dot stands for every name that ends in it.
type allowlist []destination

func parseAllowlist(entries []string) (allowlist, error) {
	var list allowlist
	for _, entry := range entries {
		text, wild := strings.CutPrefix(entry, "*.")
		allowed, err := parseDestination(text)
		if err == nil && wild && allowed.name == "" {
			err = errors.New("a pattern needs a name")
		}
		if err != nil {
			return nil, fmt.Errorf("the allowed host %q is not NAME, *.NAME or an IP address, with an optional :PORT: %w", entry, err)
		}
		if wild {
			allowed.name = "." + allowed.name
		}
		list = append(list, allowed)
	}
	return list, nil
}

func parseDestination(text string) (destination, error) {
	parsed := destination{port: defaultPort}
	if host, port, err := net.SplitHostPort(text); err == nil {
		number, err := strconv.ParseUint(port, 10, 16)
		if err != nil || number == 0 {
			return parsed, fmt.Errorf("%q is not a port", port)
		}
		text, parsed.port = host, uint16(number)
	}
	if address, err := netip.ParseAddr(text); err == nil {
		parsed.address = address.Unmap()
		return parsed, nil
	}
	parsed.name = strings.TrimSuffix(strings.ToLower(text), ".")
	for label := range strings.SplitSeq(parsed.name, ".") {
		if label == "" || strings.Trim(label, "abcdefghijklmnopqrstuvwxyz0123456789-_") != "" {
			return parsed, fmt.Errorf("%q is not a host's name", text)
		}
	}
	return parsed, nil
}

func (list allowlist) permits(wanted destination) bool {
	return slices.ContainsFunc(list, func(allowed destination) bool {
		if strings.HasPrefix(allowed.name, ".") {
			return allowed.port == wanted.port && strings.HasSuffix(wanted.name, allowed.name)
		}
		return allowed == wanted
	})
}

// reserved are the ranges that are not on the public internet, or that wrap an IPv4 address,
// beyond those that netip knows.
var reserved = []string{
	"0.0.0.0/8", "100.64.0.0/10", "192.0.0.0/24", "198.18.0.0/15", "240.0.0.0/4",
	"::/96", "64:ff9b::/32", "2001::/32", "2002::/16", "fec0::/10",
}

// private reports whether an address is off the public internet, or is one of this machine's own.
func private(address netip.Addr, own []net.Addr) bool {
	if !address.IsGlobalUnicast() || address.IsPrivate() || address.Zone() != "" {
		return true
	}
	inRange := func(prefix string) bool { return netip.MustParsePrefix(prefix).Contains(address) }
	isOwn := func(candidate net.Addr) bool {
		network, ok := candidate.(*net.IPNet)
		return ok && network.IP.Equal(address.AsSlice())
	}
	return slices.ContainsFunc(reserved, inRange) || slices.ContainsFunc(own, isOwn)
}
