package gateway

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/cgroup"
	"github.com/branchyard/branchyard/internal/base/goruntime"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/gateway/verify"
)

func (g *gateway) VerifySince(ctx context.Context, request *api.VerifySinceRequest) (*api.VerifyReport, error) {
	who := callerOf(ctx)
	if err := who.mustBeOperator("verify the cluster"); err != nil {
		return nil, err
	} else if report := logWentBack(who); report != nil {
		return report, nil
	} else if !upgrade.Complete(who.roster.config) {
		return nil, failure(connect.CodeFailedPrecondition, "verifying from a version needs every node to have 0.%d: until then, verify everything", upgrade.This)
	}
	if _, err := g.viewAt(ctx, &request.Version); err != nil {
		return nil, err
	}
	defer g.pinForVerify(who, request.Version)()
	report, err := withinMemory(ctx, func(ctx context.Context) (*api.VerifyReport, error) {
		return verify.Since(ctx, g.stores, g.node.Peers, who.roster.config, request.Version, who.position.Head)
	})
	if errors.Is(err, storeclient.ErrCollected) {
		return nil, failure(connect.CodeOutOfRange, "version %d is no longer kept: verify everything, and then go on from the version that proves", request.Version)
	}
	return report, err
}

// withinMemory gives a verify up before its model, which grows with the workspace, gets the gateway killed.
func withinMemory(ctx context.Context, run func(context.Context) (*api.VerifyReport, error)) (report *api.VerifyReport, err error) {
	most := cgroup.MemoryLimit() / 5 * 3 // the collector begins to struggle at three quarters
	err = goruntime.UnlessCrowded(ctx, most, func(ctx context.Context) (err error) {
		report, err = run(ctx)
		return err
	})
	if errors.Is(err, goruntime.ErrCrowded) {
		return nil, failure(connect.CodeFailedPrecondition, "verifying takes this gateway past %d MiB, since it holds every name, merged file and waiting message: "+
			"ask one with more memory, or use --since", most>>20)
	}
	return report, err
}

// logWentBack returns nil unless a store has commits that the log lacks. An audit looks only as far as the log goes.
func logWentBack(who *caller) *api.VerifyReport {
	if who.position.GetError() == "" {
		return nil
	}
	return &api.VerifyReport{Version: who.position.Head, Problem: who.position.Error}
}

// pinForVerify keeps the history from a version until the result is called. The head stays a little longer, for a verify that goes on from it.
func (g *gateway) pinForVerify(who *caller, oldest uint64) func() {
	release, head := g.pin(who, oldest, 0), func() {}
	if who.position.GetHorizon() > 0 {
		head = g.pin(who, who.position.Head, pinLingers)
	}
	return func() { head(); release() }
}
