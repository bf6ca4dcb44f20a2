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
func (c *Cluster) findPorts(member *folder.Member) (err error) {
	for _, address := range []*string{&member.Address, &member.HTTPAddress} {
		if *address == "" || !free(*address) {
			if *address, err = FreeAddress(c.Members); err != nil {
				return err
			}
		}
	}
	return nil
}

// FreeAddress returns a loopback address that none of the members has. Its port is below the kernel's
// ephemeral range, so that no connection takes it while its node is down.
func FreeAddress(members []folder.Member) (string, error) {
	for range 1000 {
		address := fmt.Sprintf("127.0.0.1:%d", 10_000+rand.IntN(22_000))
		if !slices.ContainsFunc(members, func(m folder.Member) bool { return m.Address == address || m.HTTPAddress == address }) && free(address) {
			return address, nil
		}
	}
	return "", errors.New("found no free loopback port")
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
