package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/pki"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// identifyJoiner judges a join token as of now.
func (g *gateway) identifyJoiner(ctx context.Context, token string) (*caller, error) {
	position, err := g.head(ctx)
	if err != nil {
		return nil, err
	}
	who, hash := &caller{token: token, roster: g.currentRoster(), position: position}, pki.HashToken(token)
	for _, key := range who.roster.config.JoinKeys {
		if bytes.Equal(key.TokenHash, hash) {
			who.joinKey = key
			return who, nil
		}
	}
	return nil, failure(connect.CodeUnauthenticated, "this is not a join token of the cluster, or it was revoked: make one with `branchyard node token`")
}

func (g *gateway) Join(ctx context.Context, request *api.JoinRequest) (*api.JoinResult, error) {
	who, err := g.identifyJoiner(ctx, callerOf(ctx).token)
	if err != nil {
		return nil, err
	}
	name, certificate, err := pki.Admit(who.joinKey, who.token, request.PublicKey)
	if err != nil {
		return nil, invalid("the worker's key cannot be certified: %v", err)
	}
	if slices.Contains(who.roster.config.Trust.GetRemoved(), name) {
		return nil, denied("%s was removed from the cluster: empty its data folder to join as a new worker", name)
	}
	own := g.node.Settings
	settings := identity.Settings{
		Format: own.Format, Member: identity.Member{Name: name, Role: identity.Worker}, Options: own.Options,
		Credentials:    pki.Credentials{Authority: own.Credentials.Authority, Certificate: certificate},
		AdminTokenHash: own.AdminTokenHash,
	}
	for _, n := range who.roster.config.Nodes {
		if n.Role == identity.Sequencer {
			settings.Sequencers = append(settings.Sequencers, identity.Member{Name: n.Name, Role: n.Role, Address: n.Address})
		}
	}
	encoded, err := json.Marshal(settings)
	return &api.JoinResult{Settings: encoded}, err
}

func (g *gateway) ChangeTrust(ctx context.Context, request *api.ChangeTrustRequest) (*api.Empty, error) {
	who := callerOf(ctx)
	if err := who.mustBeOperator("change the cluster's credentials"); err != nil {
		return nil, err
	}
	return &api.Empty{}, g.configure(ctx, who.fence(request.Fence, "the cluster's trust"), &pb.Configure{Trust: request.Change})
}

// dropDepartedWorkers keeps the pool of connections from growing as workers come and go.
func (g *gateway) dropDepartedWorkers(previous, next *pb.Config) {
	used := make(map[string]bool, len(next.Nodes))
	for _, n := range next.Nodes {
		used[n.Address] = true
	}
	for _, n := range previous.GetNodes() {
		if n.Role == identity.Worker && !used[n.Address] {
			g.node.Peers.Drop(n.Address)
		}
	}
}
