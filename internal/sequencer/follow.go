package sequencer

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/branchyard/branchyard/internal/sequencer/ledger"
	"github.com/branchyard/branchyard/internal/sequencer/wal"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	replayBytes = 4 << 20 // read by one replay
	// warmEntries is how far behind its log a replica may be and still take over quickly.
	warmEntries = 100
)

// replica is the ledger's state as the committed log determines it. Replaying happens on another thread, which
// owns the state meanwhile, so that even a rebuild from the snapshot holds up no vote or acknowledgement.
type replica struct {
	state     *ledger.State // nil until it is restored, and during a replay
	index     uint64        // of the last entry applied
	trimBelow uint64
	replaying bool
	warm      bool
	rested    bool // no tick has come since it last caught up
}

// follow keeps the replica up with the log, and starts a term once an elected node has applied all of it.
func (c *Core) follow(now time.Time) {
	r := &c.replica
	if r.replaying {
		return
	}
	if r.state != nil && c.snapshot.captured == nil {
		c.snapshot.captured = c.captureIfDue(r.index)
	}
	if number, _ := c.group.Leading(); r.index < c.group.Applied() {
		// A follower is in no hurry, and replays at each tick what has gathered.
		if number != 0 || !r.rested {
			c.startReplay()
		}
	} else if number != 0 && r.index == c.group.Last() {
		c.term = &term{number: number, leader: ledger.NewLeader(r.state, now, c.config.Ledger), encoder: &encoder{beside: c.config.Host.Beside}}
		c.term.leader.Logged = c.term.encoder.begin
		c.group.Confirm() // sends heartbeats, for the pulse to repeat if the very first call is a long one
		c.config.Logger.Info("leading", "term", number, "head", r.state.Head())
	}
}

func (c *Core) startReplay() {
	next, through, logged := c.replica, c.group.Applied(), 0
	restoring := next.state == nil
	c.replica.state, c.replica.replaying = nil, true
	c.config.Host.Go(func() (err error) {
		if restoring {
			return next.restore(c.log)
		}
		logged, err = next.replay(c.log, through)
		return err
	}, func() {
		if restoring {
			c.snapshot.logged = 0
		}
		c.snapshot.logged += logged
		next.warm = next.state != nil && next.index+warmEntries >= c.group.Applied()
		next.rested = next.warm && next.index >= through
		c.replica = next
		c.group.SetPrepared(next.warm)
	})
}

func (r *replica) restore(log *wal.Log) error {
	head, data, err := log.ReadSnapshot()
	if err != nil {
		return err
	}
	if r.state, err = ledger.Restore(bytes.NewReader(data)); err != nil {
		return fmt.Errorf("restoring the snapshot at %d: %w", head.Index, err)
	}
	r.index = head.Index
	return nil
}

// replay applies some of the entries up to through, and returns their cost.
func (r *replica) replay(log *wal.Log, through uint64) (logged int, err error) {
	entries, err := log.Entries(r.index+1, through, replayBytes)
	if errors.Is(err, wal.ErrTrimmed) {
		*r = replica{} // a snapshot from the leader replaced them
		return 0, nil
	}
	for _, entry := range entries {
		r.index = entry.GetIndex()
		if !holdsBatch(entry) {
			continue
		}
		batch := new(pb.Batch)
		if err := batch.UnmarshalVT(entry.Data); err != nil {
			return 0, fmt.Errorf("decoding committed entry %d: %w", r.index, err)
		}
		r.state.Apply(r.index, batch)
		logged += logCost(entry.Data)
	}
	r.trimBelow = r.state.TrimBelow()
	return logged, err
}

func holdsBatch(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && len(entry.Data) > 0
}
