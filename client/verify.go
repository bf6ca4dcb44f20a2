package client

import (
	"context"

	"github.com/branchyard/branchyard/api"
)

// VerifySince is Verify for what came after the version of an earlier report that was ok.
func (c *Client) VerifySince(ctx context.Context, version uint64) (*api.VerifyReport, error) {
	return unary(ctx, c, service.VerifySince, &api.VerifySinceRequest{Version: version})
}
