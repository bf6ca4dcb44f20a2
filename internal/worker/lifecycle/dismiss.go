package lifecycle

import "github.com/branchyard/branchyard/api"

// Dismiss is Run.Kill for a run whose reservation keeps another tenant from its share.
func Dismiss(r *Run, detail string) {
	r.kill(&ending{outcome: api.Killed, reason: api.ReasonFairness, detail: detail})
}
