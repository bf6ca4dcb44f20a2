package e2e

import "testing"

// The first gateway takes calls and never answers, as one does that is paused or cut off. With no timeout left to end
// the call, only the probes can.
func TestPythonLeavesAGatewayThatStopsAnswering(t *testing.T) {
	c := up(t)
	c.python(`
import socket
from branchyard import transport
from branchyard.cluster import Cluster
transport.SILENCE_SECONDS = None
sound = Cluster.from_environment()._transport
silent = socket.create_server(("127.0.0.1", 0))
addresses = ["%s:%d" % silent.getsockname(), "%s:%d" % sound._gateways[0][:2]]
def at_the_silent_one():
    cluster = Cluster(addresses, sound._token)
    cluster._transport._current = 0
    return cluster
run = at_the_silent_one().start("sleep 1; echo once >> file")
run._cluster = at_the_silent_one()
assert run.wait().committed and at_the_silent_one().read("file") == b"once\n"`)
}
