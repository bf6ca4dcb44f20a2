package e2e

import (
	"net"
	"testing"

	"github.com/branchyard/branchyard/internal/cluster/identity"
)

// Nobody elects another leader here, since this one keeps its majority.
func TestNodesCutOffFromOnlyTheLeaderGoThroughFollowers(t *testing.T) {
	c := up(t)
	void := succeeds(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer void.Close()
	settings := succeeds(identity.Open(c.dir))(t)
	leader := succeeds(settings.Member(c.leader().Name))(t)
	cutOff := []string{"gateway-1", "gateway-2", "worker-1", "worker-2", "store-1"}
	settings.Routes = map[string]map[string]string{}
	for _, name := range cutOff {
		settings.Routes[name] = map[string]string{leader.Address: void.Addr().String()}
	}
	succeeds(0, settings.Save())(t)
	for _, name := range cutOff {
		c.ok("node", "stop", "--kill", name)
		c.ok("node", "start", name)
	}
	c.sh("sleep 3; echo landed > file")
	c.prints("landed\n", "cat", "file")
	c.leader()
}
