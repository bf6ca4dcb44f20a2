package lifecycle

import (
	"time"

	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// expectedLength is a guess. A built-in agent is quick, whatever the tenant's others are.
func (r *Run) expectedLength() time.Duration {
	if access.BuiltIn(r.spec) {
		return 0
	}
	return r.host.Lengths.Last(r.spec.Tenant)
}

// allowSlack says how long the leader may defer a call.
func (r *Run) allowSlack(request *pb.Request) {
	now := r.host.Clock.Now()
	request.SlackUs = uint32(r.slack.Take(now).Microseconds())
	if !access.BuiltIn(r.spec) && (request.GetSubmit() != nil || request.GetFinish() != nil) {
		r.host.Lengths.Note(r.spec.Tenant, now.Sub(r.attempt.Load().began))
	}
}
