package e2e

import (
	"net"
	"path/filepath"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/local"
)

func TestANodeRestartsThoughItsPortWasTakenOnLocalhost(t *testing.T) {
	c := up(t)
	c.ok("node", "stop", "--kill", "store-1")
	store := succeeds(succeeds(local.Open(c.dir))(t).Member("store-1"))(t)
	_, port, _ := net.SplitHostPort(store.Address)
	if taker, err := net.Listen("tcp", "127.0.0.1:"+port); err == nil { // or else it is taken already
		defer taker.Close()
	}
	c.ok("node", "start", "store-1")
}

func TestOnlyTheUsersOwnClusterIsOnLocalhost(t *testing.T) {
	state := t.TempDir()
	t.Setenv("XDG_STATE_HOME", state)
	var hosts []string
	for _, name := range []string{"branchyard", "second", "third"} {
		for _, member := range succeeds(local.Create(filepath.Join(state, name), local.DefaultSize(), 0, identity.Options{Shards: 1}))(t).Members {
			for _, address := range []string{member.Address, member.HTTPAddress} {
				if host, _, _ := net.SplitHostPort(address); !slices.Contains(hosts, host) {
					hosts = append(hosts, host)
				}
			}
		}
	}
	if len(hosts) != 3 || hosts[0] != "127.0.0.1" {
		t.Errorf("three clusters are on %v", hosts)
	}
}
