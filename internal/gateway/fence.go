package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

var errSuperseded = errors.New("came in between")

func superseded(fence *pb.Fence) error {
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("another call about %s %w", fence.GetSubject(), errSuperseded))
}

// fence returns the fence for a call about a subject. A position that the log has not reached is none of this cluster's.
func (c *caller) fence(given *api.Fence, subject string) *pb.Fence {
	now := c.position.Index
	return &pb.Fence{Subject: subject, Position: min(cmp.Or(given.GetPosition(), now), now), Id: given.GetId()}
}

// checkFence fails unless a fence is still open. The call has then not been answered, so whatever was seen before is its to change.
func (g *gateway) checkFence(ctx context.Context, fence *pb.Fence) error {
	_, err := g.tookEffect(ctx, fence)
	return err
}

// tookEffect reports whether an earlier try of a fence's call succeeded. Only then does the leader's answer have the configuration.
func (g *gateway) tookEffect(ctx context.Context, fence *pb.Fence) (bool, error) {
	response, err := g.ask(ctx, &pb.Request{Fence: fence, Call: &pb.Request_GetHead{GetHead: &pb.GetHead{}}})
	return response.GetConfig() != nil, err
}
