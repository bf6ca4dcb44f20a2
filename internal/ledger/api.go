// Package ledger is the sequencer's state machine.
package ledger

import (
	"io"
	"time"

	"github.com/branchyard/branchyard/internal/pb"
)

// State is what the log determines.
type State struct{}

// NewState returns the state of an empty log.
func NewState(shards int) *State { panic("unwritten") }

// Restore reads what Snapshot wrote.
func Restore(r io.Reader) (*State, error) { panic("unwritten") }

// Apply applies a batch that another leader decided. It keeps parts of the batch, which must not change afterwards.
func (s *State) Apply(index uint64, batch *pb.Batch) { panic("unwritten") }

// Snapshot captures the state. On a leader, call it straight after Flush. The result may be written from another goroutine.
func (s *State) Snapshot() io.WriterTo { panic("unwritten") }

// Config returns the current configuration.
func (s *State) Config() *pb.Config { panic("unwritten") }

// Index returns the index of the last batch.
func (s *State) Index() uint64 { panic("unwritten") }

// Head returns the newest version.
func (s *State) Head() uint64 { panic("unwritten") }

// TrimBelow returns the index below which the stores no longer need the log.
func (s *State) TrimBelow() uint64 { panic("unwritten") }

// Options tunes a leader. The zero value is right for a cluster with one store.
type Options struct {
	// Stores is how many stores must register before the shards are first placed.
	Stores int
	// FirstComeFirstServed turns fair queuing off, for comparison.
	FirstComeFirstServed bool
}

// A Reply is a response that may be sent once its batch and all before it are committed.
type Reply struct {
	To       func(*pb.Response)
	Response *pb.Response
}

// Leader decides calls, changing its State ahead of replication.
type Leader struct{}

// NewLeader starts deciding. Every earlier batch must have been applied to state.
func NewLeader(state *State, now time.Time, options Options) *Leader { panic("unwritten") }

// Handle takes one call, and owns the request from then on. It never calls reply: each comes back exactly once, from Flush or Depose.
// Hand over every call that has arrived before each Flush, so that calls queue here, where tenants are told apart.
func (l *Leader) Handle(now time.Time, request *pb.Request, reply func(*pb.Response)) { panic("unwritten") }

// Tick runs the timers. Call it every 100 ms or more often.
func (l *Leader) Tick(now time.Time) { panic("unwritten") }

// Flush decides a bounded amount of queued work, and returns the batch to log at index, or nil, and the replies that depend on it.
func (l *Leader) Flush(index uint64) (*pb.Batch, []Reply) { panic("unwritten") }

// Pending reports whether another Flush would have something to do.
func (l *Leader) Pending() bool { panic("unwritten") }

// Depose answers NOT_LEADER to every call that Flush has not returned. The leader and its State must not be used again.
func (l *Leader) Depose() []Reply { panic("unwritten") }
