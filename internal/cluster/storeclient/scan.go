package storeclient

import (
	"context"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// scanPatience is how long a page of a scan may take at first before another replica is asked instead.
const scanPatience = time.Second

// ScanPage reads one page of a scan. That is too much work to ask of two replicas at once, as other reads may,
// and how long it takes says nothing about those.
func (c *Client) ScanPage(ctx context.Context, request *pb.ScanRequest) (*pb.ScanReply, error) {
	var retries retrier
	defer retries.outage.end()
	for patience := scanPatience; ; patience += scanPatience {
		r, err := c.placed(ctx)
		if err != nil {
			return nil, err
		}
		err = errNoStores
		// Shards start at different replicas, so that one search keeps them all busy.
		order, _ := c.order(r.groups[request.Shard], 0, time.Duration(request.Shard)*turn)
		for _, s := range order {
			var reply *pb.ScanReply
			if reply, err = c.scanAt(ctx, s.wire, request, patience); err == nil {
				return reply, nil
			} else if storeapi.Final(err) != nil {
				break
			}
			err = storeError{s, err}
		}
		retries.outage.look(ctx, c, false, int(request.Shard))
		if again, err := retries.again(ctx, c, err); !again {
			return nil, err
		}
	}
}

func (c *Client) scanAt(ctx context.Context, to wire, request *pb.ScanRequest, limit time.Duration) (*pb.ScanReply, error) {
	ctx, cancel := c.runtime.WithTimeout(ctx, limit)
	defer cancel()
	return call(ctx, c.runtime, storeapi.Scan, to, request)
}
