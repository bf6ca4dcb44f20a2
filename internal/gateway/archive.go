package gateway

import (
	"context"

	"github.com/branchyard/branchyard/internal/cluster/pki"
	"github.com/branchyard/branchyard/internal/gateway/archivefeed"
)

// archives names the service where the gateway embeds it.
type archives = archivefeed.Service

func newArchives(g *gateway) *archives {
	service := &archives{
		Stores: g.stores, Leader: g.ask,
		Cluster:        func(ctx context.Context) string { return pki.ClusterOf(callerOf(ctx).token) },
		MustBeOperator: func(ctx context.Context, doing string) error { return callerOf(ctx).mustBeOperator(doing) },
	}
	g.node.Metrics.MustRegister(service)
	return service
}
