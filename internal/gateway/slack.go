package gateway

import (
	"context"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/batching"
	"github.com/branchyard/branchyard/internal/workspace/access"
)

// answerWithSlack lets a run that is likely to be long start together with others. They then share their
// messages to the stores and the workers.
func (e *execution) answerWithSlack(ctx context.Context) (*api.RunResult, error) {
	spec, lengths := e.Request.Spec, &e.gateway.lengths
	if access.BuiltIn(spec) || e.Request.Detach {
		return e.answer(ctx)
	}
	var slack batching.SlackBudget
	began := time.Now()
	slack.Start(began, lengths.Last(spec.Tenant))
	batching.AwaitBeat(batching.WithSlack(ctx, &slack))
	result, err := e.answer(ctx)
	if err == nil {
		lengths.Note(spec.Tenant, time.Since(began))
	}
	return result, err
}
