package local

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"

	"github.com/branchyard/branchyard/internal/cluster/identity"
)

// NewHost returns a loopback address for one cluster alone. Nothing holds a port before its node starts, or while
// it is down, but neither another cluster nor an outgoing connection will take one there.
func NewHost() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.N(254), rand.N(256), 1+rand.N(254))
}

// host returns the address that all members share. A user's own cluster is on localhost, which tunnels forward.
func (c *Cluster) host() string {
	if host, _, err := net.SplitHostPort(c.Members[0].Address); err == nil {
		return host
	}
	if own, err := identity.Own(); err == nil && c.Dir == own {
		return "127.0.0.1"
	}
	return NewHost()
}

// findPorts replaces each address of a stopped member that is missing or that something else has taken.
func (c *Cluster) findPorts(member *identity.Member) (err error) {
	host := c.host()
	for _, address := range []*string{&member.Address, &member.HTTPAddress} {
		if *address == "" || !free(*address) {
			if *address, err = FreeAddress(host, c.Members); err != nil {
				return err
			}
		}
	}
	return nil
}

// FreeAddress returns an address on host that none of the members has, below Linux's default range of ephemeral ports.
func FreeAddress(host string, members []identity.Member) (string, error) {
	for range 1000 {
		address := fmt.Sprintf("%s:%d", host, 10_000+rand.N(22_000))
		if !slices.ContainsFunc(members, func(m identity.Member) bool { return m.Address == address || m.HTTPAddress == address }) && free(address) {
			return address, nil
		}
	}
	return "", errors.New("found no free loopback port")
}

func free(address string) bool {
	listener, err := net.Listen("tcp", address)
	return err == nil && listener.Close() == nil
}
