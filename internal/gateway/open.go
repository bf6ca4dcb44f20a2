package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/workerapi"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// drivePatience is somewhat longer than a worker keeps a call to an open branch waiting.
	drivePatience = 8 * time.Second
	maxCallLength = 64
	maxExecInput  = 1 << 20
)

func (g *gateway) Exec(ctx context.Context, request *api.ExecRequest) (*api.BranchReply, error) {
	if slices.ContainsFunc(request.Command, hasNUL) {
		return nil, invalid("a command cannot hold a NUL byte")
	}
	if err := cmp.Or(checkFileCall(request), checkCall(request.Call), limits.Check("a command's size", int64(request.SizeVT()), limits.SpecSize)); err != nil {
		return nil, err
	}
	return g.drive(ctx, &pb.Drive{Run: request.Id, Call: &pb.Drive_Exec{Exec: request}})
}

func (g *gateway) ExecInput(ctx context.Context, request *api.ExecInputRequest) (*api.BranchReply, error) {
	if err := cmp.Or(checkCall(request.Call), limits.Check("the input in one call", int64(len(request.Data)), maxExecInput)); err != nil {
		return nil, err
	}
	return g.drive(ctx, &pb.Drive{Run: request.Id, Call: &pb.Drive_Input{Input: request}})
}

func (g *gateway) Commit(ctx context.Context, request *api.CommitRequest) (*api.BranchReply, error) {
	if err := cmp.Or(checkCall(request.Call), checkMessage(request.Message)); err != nil {
		return nil, err
	}
	reply, err := g.drive(ctx, &pb.Drive{Run: request.Id, Call: &pb.Drive_Commit{Commit: request}})
	if !reply.GetConflict().GetRestarted() {
		return reply, err
	}
	// A fresh branch knows nothing of what the last one lost, but the leader does.
	_, live, err := g.findRun(ctx, callerOf(ctx), request.Id)
	lost := live.GetConflicts()
	for _, conflict := range lost {
		if conflict.Attempt == lost[len(lost)-1].Attempt {
			reply.Conflict.Stale = append(reply.Conflict.Stale, &api.StalePath{Path: conflict.Path, Version: conflict.Version, Run: conflict.Run})
		}
	}
	return reply, err
}

func (g *gateway) Close(ctx context.Context, request *api.CloseRequest) (*api.BranchReply, error) {
	return g.drive(ctx, &pb.Drive{Run: request.Id, Call: &pb.Drive_Close{Close: request}})
}

func (g *gateway) Extend(ctx context.Context, request *api.ExtendRequest) (*api.BranchReply, error) {
	if request.MoreMs == 0 {
		return nil, invalid("a branch is extended by 1 ms at least")
	}
	if err := checkCall(request.Call); err != nil {
		return nil, err
	}
	return g.drive(ctx, &pb.Drive{Run: request.Id, Call: &pb.Drive_Extend{Extend: request}})
}

func checkFileCall(request *api.ExecRequest) error {
	quoted := cmp.Or(request.ReadFile, request.WriteFile)
	if quoted == "" {
		return nil
	} else if len(request.Command) > 0 || request.ReadFile != "" && request.WriteFile != "" {
		return invalid("give only one of command, read_file and write_file")
	}
	path, err := api.UnquotePath(quoted)
	if err != nil {
		return invalid("%v", err)
	}
	return limits.CheckPath(path)
}

func checkCall(call string) error {
	if call == "" || len(call) > maxCallLength {
		return invalid("the field \"call\" must be 1 to %d bytes, and the same only when a request is repeated", maxCallLength)
	}
	return nil
}

// drive passes a call to an open branch's worker, or answers with the receipt.
func (g *gateway) drive(ctx context.Context, request *pb.Drive) (*api.BranchReply, error) {
	end, live, err := g.findRun(ctx, callerOf(ctx), request.Run)
	if worker := g.reach(live.GetWorker()); worker != nil {
		request.Tenant, request.ConfigEpoch = live.Tenant, callerOf(ctx).roster.config.Epoch
		calling, cancel := context.WithTimeout(ctx, drivePatience)
		defer cancel()
		if driven, _ := workerapi.Drive.Call(calling, worker, request); driven.GetInvalid() != "" {
			return nil, invalid("run %s: %s", request.Run, driven.Invalid)
		} else if driven.GetReply() != nil {
			return driven.Reply, nil
		}
		end, live, err = g.findRun(ctx, callerOf(ctx), request.Run)
	}
	if live != nil {
		return nil, unavailable("%s, which has the branch, does not answer", live.Worker)
	}
	return &api.BranchReply{Receipt: end.GetReceipt()}, err
}
