package gateway

import (
	"context"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func (g *gateway) Exports(ctx context.Context, request *api.ExportsRequest) (*api.ExportList, error) {
	who := callerOf(ctx)
	path, err := parsePath(request.Path)
	switch {
	case err != nil:
		return nil, err
	case !who.rules.CanSee(path):
		return nil, denied("the tenant %q may not read %q", who.tenant, path)
	case request.GetNote() > who.position.Head:
		return nil, invalid("there is no version %d yet: the head is %d", request.GetNote(), who.position.Head)
	case !upgrade.Complete(who.roster.config):
		return &api.ExportList{}, nil
	}
	call := &pb.Request_Exports{Exports: &api.ExportsRequest{Path: path, Note: request.Note}}
	response, err := g.ask(ctx, &pb.Request{Tenant: who.tenant, Call: call})
	if response.GetStatus() == pb.Response_WAITING {
		return nil, unavailable("the tenant %q has too many calls waiting", who.tenant)
	}
	return &api.ExportList{Exports: response.GetExports()}, err
}
