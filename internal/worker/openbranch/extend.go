package openbranch

import (
	"context"
	"fmt"
	"time"

	"github.com/branchyard/branchyard/api"
)

// extend adds to the time limit, once for each call.
func (b *Branch) extend(ctx context.Context, request *api.ExtendRequest, reply *api.BranchReply) (err error) {
	if !b.await(ctx, func() bool { return b.began && !b.extending && !b.moving }) {
		return nil
	}
	if reply.TimeoutMs = b.extensions[request.Call]; reply.TimeoutMs > 0 {
		return nil
	}
	if len(b.extensions) == maxCalls {
		return fmt.Errorf("a branch may be extended %d times at most", maxCalls)
	}
	var limit time.Duration
	b.extending = true
	b.unlocked(func() { limit, err = b.Extend(ctx, time.Duration(request.MoreMs)*time.Millisecond) })
	b.extending = false
	b.notify()
	if err == nil {
		reply.TimeoutMs = uint32(limit.Milliseconds())
		b.extensions[request.Call] = reply.TimeoutMs
	} else if ctx.Err() != nil { // no leader has answered yet, so the caller asks again
		err = nil
	}
	return err
}
