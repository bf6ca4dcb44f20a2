// Package snapshot is the client of the stores: it reads the workspace at any version, reads the history
// and stages bodies. Every call tries the replicas in turn until one answers or its context ends.
//
// Entries, ends and byte slices that it returns are shared with its caches. Callers must not change them.
package snapshot

import (
	"context"
	"errors"
	"io"
	"iter"
	"math/big"

	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/rope"
	"github.com/branchyard/branchyard/internal/wire"
)

// ErrCollected means that the version is below the history's horizon.
var ErrCollected = errors.New("that version is older than the history that the cluster keeps")

// A Client is safe for concurrent use. A process needs one.
type Client struct{}

// New returns a client of the stores that config names. Its caches hold about cacheBytes.
func New(peers *wire.Pool, config func() *pb.Config, cacheBytes int64) *Client { panic("unwritten") }

// A Snapshot is the workspace at one committed version, read on behalf of one tenant.
type Snapshot struct {
	client  *Client
	Tenant  string
	Version uint64
}

// At returns a snapshot. It costs nothing.
func (c *Client) At(tenant string, version uint64) Snapshot { return Snapshot{c, tenant, version} }

// Lookup returns an entry for each path, in one round trip. Its kind is FILE, DIRECTORY or MISSING.
// With content set, small files come with their bytes: see Entry.HasContent.
func (s Snapshot) Lookup(ctx context.Context, paths []string, content bool) ([]*pb.Entry, error) {
	panic("unwritten")
}

// List returns a directory's entries, sorted by name. The root is "". A missing directory has none.
func (s Snapshot) List(ctx context.Context, dir string, content bool) ([]*pb.Entry, error) {
	panic("unwritten")
}

// ReadFile returns the whole content of the file that Lookup or List found at path.
func (s Snapshot) ReadFile(ctx context.Context, path string, file *pb.Entry) ([]byte, error) {
	panic("unwritten")
}

// ReadRange returns up to length bytes of that file from offset, fewer only at its end.
func (s Snapshot) ReadRange(ctx context.Context, path string, file *pb.Entry, offset int64, length int) ([]byte, error) {
	panic("unwritten")
}

// WriteTo streams that file to w, and fails at the end if its hash is wrong.
func (s Snapshot) WriteTo(ctx context.Context, path string, file *pb.Entry, w io.Writer) error {
	panic("unwritten")
}

// Versions yields the changes to the file at path, newest first, down to but not including version after.
// A change that was a merged edit comes with its splices.
func (s Snapshot) Versions(ctx context.Context, path string, after uint64) iter.Seq2[*pb.VersionsReply_Change, error] {
	panic("unwritten")
}

// ContextGet returns the value of a context key, and whether it exists.
func (s Snapshot) ContextGet(ctx context.Context, key string) ([]byte, bool, error) {
	panic("unwritten")
}

// ContextList returns the context keys with a prefix, sorted, in Entry.Name; and if asked their values, in Entry.Content.
func (s Snapshot) ContextList(ctx context.Context, prefix string, values bool) ([]*pb.Entry, error) {
	panic("unwritten")
}

// Keys is ContextList for any space but paths.
func (s Snapshot) Keys(ctx context.Context, space pb.Space, prefix string, values bool) ([]*pb.Entry, error) {
	panic("unwritten")
}

// Counter returns a counter's value, which is zero if nothing was ever added.
func (s Snapshot) Counter(ctx context.Context, key string) (*big.Int, error) { panic("unwritten") }

// Messages returns up to limit of a mailbox's messages, oldest first, after skipping some; and how many it holds in all.
func (s Snapshot) Messages(ctx context.Context, mailbox string, skip, limit int) (messages [][]byte, total int, err error) {
	panic("unwritten")
}

// History yields the ends of the commits from version first to the snapshot's, in order, without inline bodies.
// With uncommitted set it also yields the runs that ended otherwise while the head was in that range, as far as a replica knows yet.
func (s Snapshot) History(ctx context.Context, first uint64, uncommitted bool) iter.Seq2[*pb.End, error] {
	panic("unwritten")
}

// Commit returns the end of the run that made the snapshot's version.
func (s Snapshot) Commit(ctx context.Context) (*pb.End, error) { panic("unwritten") }

// Mutations yields everything that a commit changed: its chunks' mutations, then its own.
func (c *Client) Mutations(ctx context.Context, tenant string, end *pb.End) iter.Seq2[*pb.Mutation, error] {
	panic("unwritten")
}

// Receipt returns a run's end, without its commit, from a replica that has applied at least index.
// If the run has none, the end is nil and at is an index at which that was so.
func (c *Client) Receipt(ctx context.Context, tenant, run string, index uint64) (end *pb.End, at uint64, err error) {
	panic("unwritten")
}

// RunBody returns the bytes of an ended run's End.Output or End.KeptChanges. A nil body has none.
func (c *Client) RunBody(ctx context.Context, tenant, run string, body *pb.Body) ([]byte, error) {
	panic("unwritten")
}

// An Upload is one body to stage.
type Upload struct {
	// Shard is keys.ShardOfPath for a file, and keys.ShardOfName of the run's id for its output and kept changes.
	Shard int
	// Body has its size, hash, serial and ordinal set.
	Body *pb.Body
	// Data holds the bytes, unless Source does. Neither may change until Stage returns, and Data not afterwards.
	Data   []byte
	Source io.ReaderAt
}

// Shards returns the number of shards in the cluster.
func (c *Client) Shards() int { panic("unwritten") }

// Stage sends bodies to every replica of their shards, and returns once a majority of each has synced them,
// with one proof for each shard. Staging the same uploads again is safe.
func (c *Client) Stage(ctx context.Context, tenant string, uploads []Upload) ([]*pb.StageProof, error) {
	panic("unwritten")
}

// JoinProofs returns the proofs that hold for the bodies of two calls to Stage together.
func JoinProofs(a, b []*pb.StageProof) []*pb.StageProof { panic("unwritten") }

// Rope returns the content of a file that may be large and often edited. It fetches only the splices that the client lacks.
func (s Snapshot) Rope(ctx context.Context, path string, file *pb.Entry) (rope.Rope, error) {
	panic("unwritten")
}
