package client

import (
	"context"

	"github.com/branchyard/branchyard/api"
)

// Status describes the cluster. It is answered even when no sequencer leads.
func (c *Client) Status(ctx context.Context) (*api.Status, error) {
	return unary(ctx, c, service.GetStatus, &api.Empty{})
}

// Activity returns rates, shares and commit latency over about the last minute.
func (c *Client) Activity(ctx context.Context) (*api.Activity, error) {
	return unary(ctx, c, service.GetActivity, &api.Empty{})
}

// Policy returns the merge policy.
func (c *Client) Policy(ctx context.Context) (*api.Policy, error) {
	return unary(ctx, c, service.GetPolicy, &api.Empty{})
}

// SetPolicy replaces the merge policy with a TOML text, in a commit of its own.
func (c *Client) SetPolicy(ctx context.Context, text string) (receipt *api.Receipt, err error) {
	err = c.untilNotLost(ctx, "", func(s service, id string) (*api.Receipt, error) {
		receipt, err = s.SetPolicy(ctx, &api.SetPolicyRequest{Text: text, Id: id})
		return receipt, err
	})
	if err == nil && receipt.Outcome != api.Committed {
		err = &answerError{nil, "the policy was not set: " + receipt.Detail}
	}
	return receipt, err
}

// untilNotLost makes a run that a gateway executes itself.
// Unless the caller chose the id, a run that is known to have been lost is made again under a new one.
func (c *Client) untilNotLost(ctx context.Context, chosenID string, try func(s service, id string) (*api.Receipt, error)) error {
	for tries := 1; ; tries++ {
		id := chosenID
		if id == "" {
			id = NewID()
		}
		var receipt *api.Receipt
		r := &retrier{client: c, ownRun: true}
		err := r.do(ctx, func(s service) (err error) {
			receipt, err = try(s, id)
			return err
		})
		if err != nil || chosenID != "" || receipt.GetReason() != api.ReasonWorkerLost || tries == 5 {
			return r.outcome(id, err)
		}
	}
}

// Tenants lists the tenants that the caller may see, without their secrets and tokens.
func (c *Client) Tenants(ctx context.Context) ([]*api.Tenant, error) {
	list, err := unary(ctx, c, service.ListTenants, &api.Empty{})
	return list.GetTenants(), err
}

// SetTenant creates or changes a tenant. It sets the named fields, such as "paused", or else those that are not zero.
func (c *Client) SetTenant(ctx context.Context, tenant *api.Tenant, fields ...string) (*api.Tenant, error) {
	return fenced(ctx, c, service.SetTenant, func(fence *api.Fence) *api.SetTenantRequest {
		return &api.SetTenantRequest{Tenant: tenant, Fields: fields, Fence: fence}
	})
}

// CreateToken returns a new token for a tenant. The cluster keeps only its hash.
func (c *Client) CreateToken(ctx context.Context, tenant string) (string, error) {
	token, err := fenced(ctx, c, service.CreateToken, func(fence *api.Fence) *api.TokenRequest {
		return &api.TokenRequest{Tenant: tenant, Fence: fence}
	})
	return token.GetToken(), err
}

// RevokeTokens revokes one of a tenant's tokens, or all of them if token is empty.
func (c *Client) RevokeTokens(ctx context.Context, tenant, token string) error {
	_, err := fenced(ctx, c, service.RevokeTokens, func(fence *api.Fence) *api.TokenRequest {
		return &api.TokenRequest{Tenant: tenant, Token: token, Fence: fence}
	})
	return err
}

// Configure drains or removes a node, or sets how much history is kept.
func (c *Client) Configure(ctx context.Context, change *api.ConfigureRequest) error {
	_, err := fenced(ctx, c, service.Configure, func(fence *api.Fence) *api.ConfigureRequest {
		request := change.CloneVT()
		request.Fence = fence
		return request
	})
	return err
}

// ChangeTrust changes the operator's tokens, the join tokens or the oldest certificates that nodes accept.
func (c *Client) ChangeTrust(ctx context.Context, change *api.TrustChange) error {
	_, err := fenced(ctx, c, service.ChangeTrust, func(fence *api.Fence) *api.ChangeTrustRequest {
		return &api.ChangeTrustRequest{Change: change, Fence: fence}
	})
	return err
}

// Join asks for a worker's certificate and settings. The client's token must be a join token.
func (c *Client) Join(ctx context.Context, request *api.JoinRequest) (*api.JoinResult, error) {
	return unary(ctx, c, service.Join, request)
}

// Verify replays the history and compares every replica. A difference is in the report, not the error.
func (c *Client) Verify(ctx context.Context) (*api.VerifyReport, error) {
	return unary(ctx, c, service.Verify, &api.Empty{})
}
