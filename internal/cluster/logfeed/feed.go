package logfeed

import (
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Feed is the call by which a store pulls the committed log from any sequencer.
var Feed = rpc.Method[pb.FeedRequest, pb.FeedReply]{ID: 30, Name: "sequencer.feed"}
