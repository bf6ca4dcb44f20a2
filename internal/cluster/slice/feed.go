package slice

import (
	"github.com/branchyard/branchyard/internal/cluster/wire"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Feed is the call by which a store pulls the committed log from any sequencer.
var Feed = wire.Method[pb.FeedRequest, pb.FeedReply]{ID: 30, Name: "sequencer.feed"}
