// Package filetime chooses the modification times of files, in nanoseconds since 1970.
//
// Build tools ask two things of a time. Those that compare it with a record (Go's test cache, git, rsync) need other
// content at a path to have another time. Those that compare two files (make, ninja, cargo) need a later change to have
// a later time. The first is met where a change is stored, by Replacing. The second is met where it is shown, by View,
// since only versions give the order of commits. So the sequencer has no part in it, and no commit waits for a clock.
package filetime

import (
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// maxSkew is how far ahead of the clock a time may be and still be followed.
	maxSkew = int64(2 * time.Minute)
	// jitterRange is the part of a clock reading that is kept when a time is moved as little as possible.
	jitterRange = int64(100 * time.Microsecond)
)

// Replacing returns the time to store for content that takes the place of old, which need not be a file.
//
// It is later than old's. If that is not past, it keeps the clock's last digits, so that two writers who follow the
// same time get the same one only once in jitterRange.
func Replacing(now int64, old *pb.Entry) int64 {
	if old.GetKind() != pb.Entry_FILE || old.MtimeNs < now || old.MtimeNs > now+maxSkew {
		return now
	}
	return old.MtimeNs + 1 + now%jitterRange
}

// A Merger times the edits of one commit.
type Merger struct {
	Commit []*pb.Mutation

	afterOutputs int64
}

// Rebased returns one of the commit's mutations with its edit moved past those that have been committed since.
func (g *Merger) Rebased(m *pb.Mutation, edit *pb.Edit) *pb.Mutation {
	rebased := &pb.Mutation{Op: m.Op, Key: m.Key, Mode: m.Mode, Edit: edit, MtimeNs: m.MtimeNs, Age: m.Age}
	switch {
	case edit.BaseVersion == m.Edit.BaseVersion:
	case m.Age.GetBuilt(): // it is no older than what it merged with, which may be a person's edit
		rebased.Age = &pb.Age{Built: true}
	default: // the commit's outputs lack what it merged with
		if g.afterOutputs == 0 {
			g.afterOutputs = afterOutputs(g.Commit)
		}
		rebased.MtimeNs = max(m.MtimeNs, g.afterOutputs)
	}
	return rebased
}

// afterOutputs returns a time to store that is later than those of all the built files among some mutations.
func afterOutputs(mutations []*pb.Mutation) (ns int64) {
	for _, m := range mutations {
		if m.Age.GetBuilt() {
			ns = max(ns, m.MtimeNs)
		}
	}
	return Stored(ns) + Step
}
