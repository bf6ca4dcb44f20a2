package leaderclient

import "github.com/branchyard/branchyard/internal/workspace/pb"

// A Registration is how a process gets its name in the cluster. It must name the incarnation that it displaces, which it
// learns by being fenced. So only a process that is there to hear the answer displaces another, and never a late heartbeat.
type Registration struct {
	registered, holder uint64
	// A drain lasts as long as the process, which may register many times and be forgotten in between.
	draining bool
}

// Claim completes a heartbeat that has its incarnation.
func (r *Registration) Claim(beat *pb.Heartbeat) {
	beat.First, beat.Replaces = beat.Node.Incarnation != r.registered, r.holder
	beat.Node.Draining = beat.Node.Draining || r.draining
}

// Note takes the leader's answer to a heartbeat.
func (r *Registration) Note(beat *pb.Heartbeat, response *pb.Response) {
	r.draining = r.draining || response.Draining
	switch response.Status {
	case pb.Response_OK:
		r.registered, r.holder = beat.Node.Incarnation, beat.Node.Incarnation
	case pb.Response_FENCED:
		r.registered, r.holder = 0, response.Incarnation
	}
}
