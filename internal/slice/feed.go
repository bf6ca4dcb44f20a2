package slice

import (
	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/wire"
)

// Feed is the call by which a store pulls the committed log from any sequencer.
var Feed = wire.Method[pb.FeedRequest, pb.FeedReply]{ID: 30, Name: "sequencer.feed"}
