package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A run may write a source, and commit only after another run has built something from the old one. The source's
// time would then say that the build is current. So files that were written before the last build are stamped again.

// noteBuild follows a commit whose files may have been built from others.
func (l *Leader) noteBuild() { l.builtNs = max(l.lastBuild(), l.now.UnixNano()) }

// lastBuild is no earlier than the times of such commits' files, unless the clock has jumped back.
func (l *Leader) lastBuild() int64 { return min(l.builtNs, l.now.Add(time.Second).UnixNano()) }

// restamp returns mutations whose files are later than the last build, and in the order that they had.
func (l *Leader) restamp(submitted []*pb.Mutation) []*pb.Mutation {
	mutations := slices.Clone(submitted)
	var files []int
	for i, m := range mutations {
		if m.Op == pb.Mutation_PUT_FILE {
			files = append(files, i)
		}
	}
	slices.SortStableFunc(files, func(a, b int) int { return cmp.Compare(mutations[a].MtimeNs, mutations[b].MtimeNs) })
	for _, i := range files {
		if m := mutations[i]; m.MtimeNs <= l.lastBuild() {
			l.builtNs = l.lastBuild() + 1
			mutations[i] = &pb.Mutation{Op: m.Op, Key: m.Key, Creates: m.Creates, Retypes: m.Retypes, Mode: m.Mode, Body: m.Body, MtimeNs: l.builtNs}
		}
	}
	return mutations
}

// editTime returns a modification time after the previous one. Some tools compare only whole seconds and the
// size, so an edit that keeps the size moves to the next second, while that is less than a minute ahead.
func editTime(now, previous int64, sameSize bool) int64 {
	const second = int64(time.Second)
	if next := (previous/second + 1) * second; sameSize && next < now+int64(time.Minute) {
		return max(now, next)
	}
	return max(now, previous+1)
}
