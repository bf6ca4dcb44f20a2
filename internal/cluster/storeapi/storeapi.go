// Package storeapi declares the calls that stores serve, and the sizes that both ends agree on.
package storeapi

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Sizes in bytes.
const (
	// PieceSize is the size of every piece of a body but its last. It is part of the stored format.
	PieceSize = 1 << 20
	// SmallFile is the largest file whose content comes with its entry.
	SmallFile = 64 << 10
	// PageSize is where a store stops adding to a reply, and the most that one read returns.
	PageSize = 1 << 20
)

// FeedRest is the longest that a store leaves the log alone while no read needs it.
const FeedRest = 50 * time.Millisecond

// copiers read a shard as it is stored: a peer to rebuild it, and a gateway for an archive.
var copiers = []string{"store", "gateway"}

// The calls. Their messages are documented in store.proto.
var (
	Lookup   = rpc.Method[pb.LookupRequest, pb.LookupReply]{ID: 31, Name: "store.lookup"}
	List     = rpc.Method[pb.ListRequest, pb.ListReply]{ID: 32, Name: "store.list"}
	Read     = rpc.Method[pb.ReadRequest, pb.ReadReply]{ID: 33, Name: "store.read"}
	Versions = rpc.Method[pb.VersionsRequest, pb.VersionsReply]{ID: 34, Name: "store.versions"}
	Messages = rpc.Method[pb.MessagesRequest, pb.MessagesReply]{ID: 35, Name: "store.messages"}
	Receipt  = rpc.Method[pb.ReceiptRequest, pb.ReceiptReply]{ID: 36, Name: "store.receipt"}
	History  = rpc.Method[pb.HistoryRequest, pb.HistoryReply]{ID: 37, Name: "store.history"}
	Chunk    = rpc.Method[pb.ChunkRequest, pb.Chunk]{ID: 38, Name: "store.chunk"}
	Stage    = rpc.Method[pb.StageRequest, pb.StageReply]{ID: 39, Name: "store.stage"}
	Fetch    = rpc.Method[pb.Pieces, pb.Pieces]{ID: 40, Name: "store.fetch", From: copiers}
	Copy     = rpc.Method[pb.CopyRequest, pb.CopyReply]{ID: 41, Name: "store.copy", From: copiers}
	Audit    = rpc.Method[pb.AuditRequest, pb.AuditReply]{ID: 42, Name: "store.audit", From: []string{"gateway"}}
	State    = rpc.Method[pb.StateRequest, pb.ShardState]{ID: 43, Name: "store.state"}
	Ended    = rpc.Method[pb.EndedRequest, pb.EndedReply]{ID: 44, Name: "store.ended"}
	Edits    = rpc.Method[pb.EditsRequest, pb.EditsReply]{ID: 45, Name: "store.edits"}
	Blocks   = rpc.Method[pb.BlocksRequest, pb.BlocksReply]{ID: 47, Name: "store.blocks"}
	Inline   = rpc.Method[pb.InlineRequest, pb.InlineReply]{ID: 220, Name: "store.inline", From: []string{"gateway"}}
	Kept     = rpc.Method[pb.KeptRequest, pb.KeptReply]{ID: 58, Name: "store.kept"}
	Scan     = rpc.Method[pb.ScanRequest, pb.ScanReply]{ID: 49, Name: "store.scan"}
)

// Errors after which no other replica need be asked.
var (
	ErrCollected  = errors.New("that version is older than the history that the cluster keeps")
	ErrInvalid    = errors.New("invalid request to a store")
	ErrSuperseded = errors.New("a name has changed since that version")
)

// ErrOverfills refuses pieces for a disk that would have room, but for the request's earlier bytes.
var ErrOverfills = errors.New("they do not fit on the store's disk")

// ErrAnotherOverfills takes its place while a larger commit is refused so, whose end may make room.
var ErrAnotherOverfills = errors.New("a larger commit has filled the store's disk")

// OverfillPatience is how long ErrOverfills lasts before a commit is given up. It gives full stores two passes of
// collection, and the leader time to start moving their shards.
const OverfillPatience = 40 * time.Second

// Final returns the error that a failed call ends with if asking another replica is pointless, or else nil.
func Final(err error) error {
	var remote rpc.RemoteError
	if errors.As(err, &remote) {
		for _, final := range []error{ErrCollected, ErrInvalid, ErrSuperseded} {
			if detail, ok := strings.CutPrefix(string(remote), final.Error()); ok {
				return &detailed{final, detail}
			}
		}
	}
	return nil
}

// UnlessSuperseded returns the result of a lookup for only current entries, which is nothing if one was not.
func UnlessSuperseded(entries []*pb.Entry, err error) ([]*pb.Entry, error) {
	if errors.Is(err, ErrSuperseded) {
		return nil, nil
	}
	return entries, err
}

type detailed struct {
	cause  error
	detail string
}

func (d *detailed) Error() string { return d.cause.Error() + d.detail }
func (d *detailed) Unwrap() error { return d.cause }

// Pieces returns how many pieces a staged body of this size has.
func Pieces(size uint64) uint32 { return uint32(max(1, (size+PieceSize-1)/PieceSize)) }

// ShardOf places a name.
func ShardOf(space pb.Space, name string, shards int) int {
	if space == pb.Space_PATHS {
		return keys.ShardOfPath(name, shards)
	}
	return keys.ShardOfName(name, shards)
}

// SpaceOf returns the space of a mutation's key.
func SpaceOf(m *pb.Mutation) pb.Space {
	switch m.Op {
	case pb.Mutation_PUT_CONTEXT, pb.Mutation_DELETE_CONTEXT:
		return pb.Space_CONTEXT
	case pb.Mutation_ADD_COUNTER:
		return pb.Space_COUNTERS
	case pb.Mutation_SEND, pb.Mutation_RECEIVE:
		return pb.Space_MAILBOXES
	}
	return pb.Space_PATHS
}

// Holders returns every store that has, or is getting, a copy of a shard.
func Holders(shard *pb.Shard) []string {
	return slices.Concat(shard.Replicas, shard.Leaving, shard.Joining)
}

// PathTag stands for a path in PathChanges. A collision only makes a cache drop more than it must.
func PathTag(path string) uint32 { return keys.Short(keys.File(path)) }

// ListingTag stands for all the entries of a directory, with their attributes.
func ListingTag(dir string) uint32 { return keys.Short(keys.Names(dir)) }
