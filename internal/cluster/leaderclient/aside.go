package leaderclient

import (
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// clientFor returns the connection that a request takes on a route. Calls leave in order, and on a slow link they can
// outlast a lease. So heartbeats take a second connection while the first is held up.
func (l *Link) clientFor(way *route, request *pb.Request) *rpc.Client {
	if request.GetHeartbeat() != nil && (way.Sending() || l.isHeldUp(way)) {
		return way.Aside()
	}
	return way.Client
}

func (l *Link) isHeldUp(way *route) bool {
	p := l.backlog.Load()
	return p != nil && p.route.Client == way.Client && !p.reached() && !p.failed.Load()
}

// noteLateHeartbeat takes the route to be held up, until a call that is sent now has its answer.
func (l *Link) noteLateHeartbeat() {
	if way := l.target.Load(); !l.isHeldUp(way) && !way.Silent() {
		l.backlog.Store(way.probe())
	}
}
