package access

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

// Destination is a name or an address, and a port.
type Destination struct {
	Name    string
	Address netip.Addr
	Port    uint16
}

// Hosts holds destinations. A name that starts with a dot stands for every name that ends in it.
type Hosts []Destination

// ParseHosts reads a tenant's allowed hosts.
func ParseHosts(entries []string) (Hosts, error) {
	var list Hosts
	for _, entry := range entries {
		text, wild := strings.CutPrefix(entry, "*.")
		allowed, err := ParseDestination(text)
		if err == nil && wild && allowed.Name == "" {
			err = errors.New("a pattern needs a name")
		}
		if err != nil {
			return nil, fmt.Errorf("the allowed host %q is not NAME, *.NAME or an IP address, with an optional :PORT: %w", entry, err)
		}
		if wild {
			allowed.Name = "." + allowed.Name
		}
		list = append(list, allowed)
	}
	return list, nil
}

// ParseDestination reads a host, with or without a port.
func ParseDestination(text string) (Destination, error) {
	parsed := Destination{Port: defaultPort}
	if host, port, err := net.SplitHostPort(text); err == nil {
		number, err := strconv.ParseUint(port, 10, 16)
		if err != nil || number == 0 {
			return parsed, fmt.Errorf("%q is not a port", port)
		}
		text, parsed.Port = host, uint16(number)
	}
	if address, err := netip.ParseAddr(text); err == nil {
		parsed.Address = address.Unmap()
		return parsed, nil
	}
	parsed.Name = strings.TrimSuffix(strings.ToLower(text), ".")
	for label := range strings.SplitSeq(parsed.Name, ".") {
		if label == "" || strings.Trim(label, "abcdefghijklmnopqrstuvwxyz0123456789-_") != "" {
			return parsed, fmt.Errorf("%q is not a host's name", text)
		}
	}
	return parsed, nil
}

// Permits reports whether the list has a destination.
func (list Hosts) Permits(wanted Destination) bool {
	return slices.ContainsFunc(list, func(allowed Destination) bool {
		if strings.HasPrefix(allowed.Name, ".") {
			return allowed.Port == wanted.Port && strings.HasSuffix(wanted.Name, allowed.Name)
		}
		return allowed == wanted
	})
}
