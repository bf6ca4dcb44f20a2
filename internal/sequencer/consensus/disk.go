package consensus

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/branchyard/branchyard/internal/sequencer/wal"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

var order = binary.LittleEndian

// disk is the group commit: one write runs at a time, and the next takes all that has gathered meanwhile.
type disk struct {
	next      wal.Update
	snapshot  []byte     // the state of next.Base, when that came from the leader
	responses []response // to release once next is saved
	dirty     bool       // next must be synced; a new commit index alone waits for company
	nextBytes int

	busy      bool
	busySince int // in ticks
	unsaved   int // bytes of entries, in next or being written
	trimming  bool
}

// response is a message that promises something about the disk, and the life of the peer that asked for it.
type response struct {
	message *raftpb.Message
	life    uint64
}

func (n *Node) queueWrite(write *raftpb.Message) {
	d := &n.disk
	if write.Term != nil {
		d.dirty = d.dirty || write.GetTerm() != d.next.State.Term || write.GetVote() != d.next.State.Vote
		d.next.State = wal.HardState{Term: write.GetTerm(), Vote: write.GetVote(), Commit: write.GetCommit()}
	}
	if snapshot := write.Snapshot; snapshot != nil {
		head, state, _ := decodeSnapshot(snapshot) // admit has checked it
		d.next.Base, d.next.Reset, d.next.Entries, d.snapshot, d.dirty = head, true, nil, state, true
		n.last, n.memberships = head.Index, []*pb.Membership{head.Membership}
		n.removal = removal{}
		n.meetAll(head.Membership)
	}
	for _, entry := range write.Entries {
		d.next.Entries, d.dirty, n.last = append(d.next.Entries, entry), true, entry.GetIndex()
		n.removal.noteEntry(entry)
		d.nextBytes += len(entry.Data)
		d.unsaved += len(entry.Data)
	}
	for _, message := range write.Responses {
		queued := response{message: message}
		if p := n.peer(message.GetTo()); p != nil {
			queued.life = p.life
		}
		d.responses = append(d.responses, queued)
	}
}

// save starts the next write, or releases responses that have nothing to wait for.
func (n *Node) save() {
	d := &n.disk
	for !d.busy && !d.dirty && len(d.responses) > 0 {
		responses := d.responses
		d.responses = nil
		n.release(responses)
	}
	if d.busy || !d.dirty {
		return
	}
	update, snapshot, responses, size := d.next, d.snapshot, d.responses, d.nextBytes
	*d = disk{next: wal.Update{State: update.State}, busy: true, busySince: n.ticks, unsaved: d.unsaved, trimming: d.trimming}
	n.Host.Go(func() error {
		if update.Reset {
			if err := n.Log.WriteSnapshot(update.Base, bytes.NewReader(snapshot)); err != nil {
				return err
			}
		}
		return n.Log.Save(update)
	}, func() {
		d.busy = false
		d.unsaved -= size
		if update.Base != nil {
			n.applied = max(n.applied, update.Base.Index)
			n.trim(n.Log.Trim)
		}
		n.release(responses)
	})
}

func (n *Node) release(responses []response) {
	for _, r := range responses {
		if r.message.GetTo() == n.id {
			n.step(r.message)
		} else if p := n.peer(r.message.GetTo()); p != nil && p.life == r.life {
			p.outbox = append(p.outbox, r.message)
		}
	}
	n.drain()
}

// WriteSnapshot stores the state as of an applied index, and then calls done with what Compact needs.
func (n *Node) WriteSnapshot(index uint64, state io.WriterTo, done func(*pb.SnapshotHead)) {
	term, ok := n.Log.Term(index)
	if !ok || index < n.memberships[0].GetIndex() {
		done(nil) // a snapshot from the leader overtook it
		return
	}
	head := &pb.SnapshotHead{Index: index, Term: term, Membership: n.membershipAt(index)}
	n.Host.Go(func() error { return n.Log.WriteSnapshot(head, state) }, func() { done(head) })
}

// Compact makes a stored snapshot the base, and lets the log before it go. It reports false if it must be called again later.
func (n *Node) Compact(head *pb.SnapshotHead) bool {
	if n.disk.busy || n.disk.next.Base != nil {
		return false
	}
	if head.Index > n.Log.Base().GetIndex() {
		n.disk.next.Base, n.disk.dirty = head, true
		for len(n.memberships) > 1 && n.memberships[1].Index <= head.Index {
			n.memberships = n.memberships[1:]
		}
	}
	return true
}

// TrimAll deletes all of the log before the base, for a disk that has no room to keep some for those who are behind.
func (n *Node) TrimAll() { n.trim(n.Log.TrimAll) }

func (n *Node) trim(trim func() error) {
	if !n.disk.trimming {
		n.disk.trimming = true
		n.Host.Go(trim, func() { n.disk.trimming = false })
	}
}

// sendSnapshot fills in the base, of which Raft knows only the position, and sends it.
func (n *Node) sendSnapshot(to *peer, message *raftpb.Message) {
	if to.transferring {
		return
	}
	to.transferring = true
	done := func() {
		to.transferring = false
		// Whether it arrived or not, Raft's next probe finds out.
		n.raft.ReportSnapshot(to.id, raft.SnapshotFinish)
		n.drain()
	}
	n.Host.Go(func() error {
		head, state, err := n.Log.ReadSnapshot()
		if err != nil {
			return err
		}
		message.Snapshot, err = encodeSnapshot(head, state)
		if group := message.Snapshot.Metadata.ConfState; memberByID(head.Membership, to.id) == nil {
			// It joined after the snapshot, and Raft refuses one that does not list the receiver.
			group.Learners = append(group.Learners, to.id)
		}
		return err
	}, func() {
		n.Host.Transfer(to.address, Envelope{n.stamp(to), []*raftpb.Message{message}}, done)
	})
}

func raftSnapshot(head *pb.SnapshotHead) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(head.Index), Term: new(head.Term), ConfState: confState(head.Membership)}}
}

// encodeSnapshot makes a Raft snapshot whose data is the head's length (4 bytes), the head and the state.
func encodeSnapshot(head *pb.SnapshotHead, state []byte) (*raftpb.Snapshot, error) {
	encoded, err := head.MarshalVT()
	snapshot := raftSnapshot(head)
	snapshot.Data = append(append(order.AppendUint32(nil, uint32(len(encoded))), encoded...), state...)
	return snapshot, err
}

func decodeSnapshot(snapshot *raftpb.Snapshot) (*pb.SnapshotHead, []byte, error) {
	data := snapshot.GetData()
	if len(data) < 4 || len(data)-4 < int(order.Uint32(data)) {
		return nil, nil, io.ErrUnexpectedEOF
	}
	head, end := new(pb.SnapshotHead), 4+order.Uint32(data)
	return head, data[end:], head.UnmarshalVT(data[4:end])
}

// storage shows Raft the log.
type storage struct{ n *Node }

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.n.Log.State()
	return &raftpb.HardState{Term: new(state.Term), Vote: new(state.Vote), Commit: new(state.Commit)}, confState(s.n.Membership()), nil
}

func (s storage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	entries, err := s.n.Log.Entries(low, high-1, int64(min(maxBytes, math.MaxInt64)))
	if errors.Is(err, wal.ErrTrimmed) {
		return nil, raft.ErrCompacted
	}
	if err != nil {
		// Raft would panic. Stopping properly lets the next start set the damage aside.
		s.n.Host.Go(func() error { return err }, func() {})
		return nil, raft.ErrCompacted
	}
	return entries, nil
}

func (s storage) Term(index uint64) (uint64, error) {
	if term, ok := s.n.Log.Term(index); ok && index > 0 || index == 0 && s.n.Log.Base() == nil {
		return term, nil
	}
	if index > s.n.Log.Last().Index {
		return 0, raft.ErrUnavailable
	}
	return 0, raft.ErrCompacted
}

func (s storage) LastIndex() (uint64, error) { return s.n.Log.Last().Index, nil }

// FirstIndex leaves out the oldest entry if need be, since Raft wants the term of the one before its first.
func (s storage) FirstIndex() (uint64, error) {
	return min(s.n.Log.First(), s.n.Log.Base().GetIndex()) + 1, nil
}

func (s storage) Snapshot() (*raftpb.Snapshot, error) { return raftSnapshot(s.n.Log.Base()), nil }

// quietLogger keeps Raft's narration at the debug level, and spends nothing on it otherwise.
type quietLogger struct {
	raft.Logger
	logger *slog.Logger
}

func raftLogger(logger *slog.Logger) raft.Logger {
	sink := slog.NewLogLogger(logger.Handler(), slog.LevelWarn)
	return quietLogger{&raft.DefaultLogger{Logger: sink}, logger}
}

func (q quietLogger) Infof(format string, values ...any) {
	if q.logger.Enabled(context.Background(), slog.LevelDebug) {
		q.logger.Debug(fmt.Sprintf(format, values...))
	}
}
