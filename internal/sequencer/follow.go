package sequencer

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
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
	state      *ledger.State // nil until it is restored, and during a replay
	index      uint64        // of the last entry applied
	acceptedIn uint64        // the term of the last entry applied that accepts a run
	trimBelow  uint64
	replaying  bool
	warm       bool
	rested     bool   // no tick has come since it last caught up
	indexed    func() // waits for the last job of indexing, if there was one
}

// follow keeps the replica up with the log, and starts a term once an elected node has applied all of it.
func (c *Core) follow(now time.Time) {
	if c.firstTerm == 0 && c.group.LeaderAddress() != "" {
		c.firstTerm = c.group.Status().Term
	}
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
		options := c.config.Ledger
		options.FromDisk = r.acceptedIn < c.firstTerm
		c.term = &term{number: number, leader: ledger.NewLeader(r.state, now, options)}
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
		logged, err = next.replay(c.log, through, c.config.Pipeline, c.config.Host.Beside)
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
func (r *replica) replay(log *wal.Log, through uint64, pipeline Pipeline, beside besideFunc) (logged int, err error) {
	entries, err := log.Entries(r.index+1, through, replayBytes)
	if errors.Is(err, wal.ErrTrimmed) {
		*r = replica{} // a snapshot from the leader replaced them
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return r.apply(entries, pipeline, beside)
}

type besideFunc = func(work func()) (wait func())

// apply has other threads decode the entries and index their changes.
func (r *replica) apply(entries []*raftpb.Entry, pipeline Pipeline, beside besideFunc) (logged int, err error) {
	for _, p := range startDecoding(entries, pipeline.DecodeBytes, beside) {
		p.wait()
		if p.err != nil {
			return 0, p.err
		}
		for _, replay := range p.replays {
			r.state.Replay(replay)
		}
		r.index, r.acceptedIn, logged = p.last, max(r.acceptedIn, p.acceptedIn), logged+p.cost
		if r.state.Unindexed() > pipeline.IndexChanges {
			r.startIndexing(beside)
		}
	}
	r.trimBelow = r.state.TrimBelow()
	return logged, nil
}

func (r *replica) startIndexing(beside besideFunc) {
	if r.indexed != nil {
		r.indexed()
	}
	r.state.HandOver()
	r.indexed = beside(r.state.KeyIndex().CatchUp)
}

// A part is some entries in a row, which one thread decodes. Its other fields are set once wait has returned.
type part struct {
	wait       func()
	replays    []ledger.Replay
	last       uint64
	acceptedIn uint64
	cost       int
	err        error
}

// startDecoding cuts entries into parts of about so many bytes. Fewer bytes in all are decoded when they are waited for.
func startDecoding(entries []*raftpb.Entry, partBytes int, beside besideFunc) (parts []*part) {
	first, size := 0, 0
	for i, entry := range entries {
		size += len(entry.Data)
		if size < partBytes && i < len(entries)-1 {
			continue
		}
		p, group := &part{}, entries[first:i+1]
		p.wait = func() { p.decode(group) }
		if size >= partBytes || len(parts) > 0 {
			p.wait = beside(p.wait)
		}
		parts, first, size = append(parts, p), i+1, 0
	}
	return parts
}

func (p *part) decode(entries []*raftpb.Entry) {
	for _, entry := range entries {
		p.last = entry.GetIndex()
		if !holdsBatch(entry) {
			continue
		}
		batch := new(pb.Batch)
		if err := batch.UnmarshalVT(entry.Data); err != nil {
			p.err = fmt.Errorf("decoding committed entry %d: %w", p.last, err)
			return
		}
		if slices.ContainsFunc(batch.Records, func(record *pb.Record) bool { return record.GetAccepted() != nil }) {
			p.acceptedIn = entry.GetTerm()
		}
		p.replays = append(p.replays, ledger.NewReplay(p.last, batch))
		p.cost += logCost(entry.Data)
	}
}

func holdsBatch(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && len(entry.Data) > 0
}
