package ledger

import (
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/cost"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// An Heir works out the state of a cluster that goes on from an archive. It has no nodes and no live runs.
// It remembers no changed key either, as a ledger need not below its oldest fork.
type Heir struct {
	state *State
	base  uint64
	// chunkBytes is the size of the chunks that the next end publishes.
	chunkBytes uint64
}

// NewHeir starts from the ledger of a base.
func NewHeir(base *pb.LedgerSnapshot) *Heir {
	s := newState(base.Config)
	s.head, s.marks = base.Head, base.Marks.CloneVT()
	s.restoreTotals(base.Totals)
	return &Heir{state: s, base: base.Head}
}

// AddChunk comes before the end that publishes the chunk.
func (h *Heir) AddChunk(chunk *pb.Chunk) {
	for _, m := range chunk.Mutations {
		h.chunkBytes += cost.StoredBytes(m)
	}
}

// AddEnd takes each end once, in the order of the history.
func (h *Heir) AddEnd(end *pb.End) {
	s, receipt, commit := h.state, end.Receipt, end.Commit
	s.head, s.runs.nextSerial = end.Head, max(s.runs.nextSerial, end.Serial+1)
	if end.KeptChanges != nil || end.KeptIn != "" {
		s.keepFork(receipt.Fork)
	}
	t := s.tenants[receipt.Tenant]
	if t == nil {
		t = &tenant{number: len(s.tenants)}
		s.tenants[receipt.Tenant] = t
	}
	if end.Head > h.base { // or the base may have counted it
		t.attached.add(end.Head, end.ChargedBytes)
	}
	if commit == nil {
		return
	}
	if !receipt.Bookkeeping {
		t.commits, t.cost = t.commits+1, t.cost+uint64(receipt.Cost)
	}
	if h.AddChunk(&pb.Chunk{Mutations: commit.Mutations}); !receipt.Operators {
		t.bytes += h.chunkBytes
	}
	h.chunkBytes = 0
	for _, hold := range commit.QueueHolds {
		s.holdForQueue(hold)
	}
	if commit.Policy != nil {
		s.config = shallowCopy(s.config)
		s.config.Policy, s.config.PolicyVersion = *commit.Policy, s.head
	}
}

// AddDirectory says how many names a directory has at the last version.
func (h *Heir) AddDirectory(dir string, names int) {
	if names > 0 {
		h.state.dirs.add(dir, int64(names))
	}
}

// NextSerial returns a serial that no end so far has.
func (h *Heir) NextSerial() uint64 { return h.state.runs.nextSerial }

// State ends the work. Its log goes on from at.Index. It takes the settings of at.Ledger, which may be from a later version.
func (h *Heir) State(at *pb.ArchivePosition, horizon uint64) *State {
	s, last := h.state, at.Ledger
	config := last.Config.CloneVT()
	config.Policy, config.PolicyVersion = s.config.Policy, s.config.PolicyVersion
	config.Trust = &pb.Trust{OldestRelease: upgrade.This}
	s.setConfig(config)
	s.index, s.dataIndex, s.newest = at.Index, at.Index, &pb.Commit{Hash: at.Hash}
	s.runs.nextSerial = max(s.runs.nextSerial, last.NextSerial)
	marks := s.marks
	marks.Archives, marks.OldestPin, marks.PinSilences, marks.Horizon = nil, nil, nil, horizon
	marks.ForgottenVersion, marks.OldestFork, marks.ForgottenIndex, marks.DurableIndex = s.head, s.head, at.Index, 0
	s.marks = &pb.Marks{}
	s.applyMarks(marks)
	return s
}
