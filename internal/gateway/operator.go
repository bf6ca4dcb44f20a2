package gateway

import (
	"cmp"
	"context"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/gateway/verify"
	"github.com/branchyard/branchyard/internal/workspace/merge/policy"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

func (g *gateway) GetPolicy(ctx context.Context, _ *api.Empty) (*api.Policy, error) {
	config := callerOf(ctx).roster.config
	return &api.Policy{Text: config.Policy, Version: config.PolicyVersion}, nil
}

func (g *gateway) SetPolicy(ctx context.Context, request *api.SetPolicyRequest) (*api.Receipt, error) {
	who := callerOf(ctx)
	if err := who.mustBeOperator("set the merge policy"); err != nil {
		return nil, err
	}
	if _, err := policy.Parse(request.Text); err != nil {
		return nil, invalid("%v", err)
	}
	id, err := runID(request.Id)
	if err != nil {
		return nil, err
	}
	own := ownRequest{tenant: who.tenant, id: id, summary: summary.PolicySet, message: "Set the merge policy", operators: true}
	return g.execute(ctx, who, own, func(run *ownRun) error {
		response, err := run.submit(&pb.Commit{Policy: &request.Text}, nil)
		if err != nil {
			return err
		}
		return unavailable("the leader answered %v", response.Status)
	})
}

func (g *gateway) configure(ctx context.Context, fence *pb.Fence, change *pb.Configure) error {
	response, err := g.ask(ctx, &pb.Request{Fence: fence, Call: &pb.Request_Configure{Configure: change}})
	if err != nil {
		return err
	}
	if response.Status == pb.Response_CONFLICT {
		return unavailable("%s", response.Error)
	}
	return g.awaitConfig(response.Config.GetEpoch())
}

func (g *gateway) Configure(ctx context.Context, request *api.ConfigureRequest) (*api.Empty, error) {
	who := callerOf(ctx)
	if err := who.mustBeOperator("configure the cluster"); err != nil {
		return nil, err
	}
	subject := "the history to keep"
	if name := cmp.Or(request.DrainNode, request.RemoveNode); name != "" {
		subject = "the node " + name
	} else if len(request.CommittedBytes) > 0 {
		subject = "what tenants have used"
	}
	change := &pb.Configure{
		DrainNode: request.DrainNode, RemoveNode: request.RemoveNode, KeepVersions: request.KeepVersions, CommittedBytes: request.CommittedBytes,
	}
	if age := request.KeepAge; age != nil && (age.Seconds == 0 || request.KeepVersions != nil) {
		return nil, invalid("keep_age needs its seconds, and takes the place of keep_versions")
	} else if age != nil {
		change.KeepVersions, change.KeepSeconds = &age.Versions, age.Seconds
	}
	return &api.Empty{}, g.configure(ctx, who.fence(request.Fence, subject), change)
}

func (g *gateway) Verify(ctx context.Context, _ *api.Empty) (*api.VerifyReport, error) {
	who := callerOf(ctx)
	if err := who.mustBeOperator("verify the cluster"); err != nil {
		return nil, err
	} else if report := logWentBack(who); report != nil {
		return report, nil
	}
	defer g.pinForVerify(who, who.position.GetHorizon())()
	return withinMemory(ctx, func(ctx context.Context) (*api.VerifyReport, error) {
		return verify.Run(ctx, g.stores, g.node.Peers, who.roster.config, who.position.Head)
	})
}
