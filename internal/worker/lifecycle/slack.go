package lifecycle

import (
	"sync"
	"time"

	"github.com/branchyard/branchyard/internal/base/batching"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// AttemptLengths remembers how long each tenant's last attempt took on a worker, as a guess at its next.
// Its zero value is ready, and it is safe for concurrent use. A nil one remembers nothing.
type AttemptLengths struct{ byTenant sync.Map }

func (l *AttemptLengths) note(tenant string, length time.Duration) {
	if l != nil {
		l.byTenant.Store(tenant, length)
	}
}

func (l *AttemptLengths) last(tenant string) time.Duration {
	if l == nil {
		return 0
	}
	stored, _ := l.byTenant.Load(tenant)
	length, _ := stored.(time.Duration)
	return length
}

// acceptSlack returns how long the run's acceptance may be deferred.
func (r *Run) acceptSlack() time.Duration {
	if !r.runsAgent() {
		return 0
	}
	return batching.Slack(r.host.Lengths.last(r.spec.Tenant))
}

// allowSlack says how long the leader may defer a call.
func (r *Run) allowSlack(request *pb.Request) {
	now := r.host.Clock.Now()
	request.SlackUs = uint32(r.slack.Take(now).Microseconds())
	if r.runsAgent() && (request.GetSubmit() != nil || request.GetFinish() != nil) {
		r.host.Lengths.note(r.spec.Tenant, now.Sub(r.attempt.Load().began))
	}
}

// runsAgent is false for a built-in agent, which is quick whatever the tenant's others are.
func (r *Run) runsAgent() bool { return len(r.spec.Command) > 0 || r.script != nil }
