package local

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"

	"github.com/branchyard/branchyard/internal/folder"
)

// claims holds an abstract socket named for each address that this process has chosen. It keeps another
// `up` from choosing the same one before the node has bound it, and vanishes with the process.
var claims sync.Map

// findPorts replaces each address of a stopped member that is missing or that something else has taken.
// Ports come from below the kernel's ephemeral range, so that no connection takes one while its node is down.
func (c *Cluster) findPorts(member *folder.Member) error {
	for _, address := range []*string{&member.Address, &member.HTTPAddress} {
		for tries := 0; *address == "" || !free(*address); tries++ {
			if tries == 1000 {
				return errors.New("found no free loopback port")
			}
			candidate := fmt.Sprintf("127.0.0.1:%d", 10_000+rand.IntN(22_000))
			if !slices.ContainsFunc(c.Members, func(m folder.Member) bool { return m.Address == candidate || m.HTTPAddress == candidate }) {
				*address = candidate
			}
		}
	}
	return nil
}

func free(address string) bool {
	if _, ours := claims.Load(address); !ours {
		claim, err := net.Listen("unix", "@branchyard/"+address)
		if err != nil {
			return false
		}
		claims.Store(address, claim)
	}
	listener, err := net.Listen("tcp", address)
	return err == nil && listener.Close() == nil
}
