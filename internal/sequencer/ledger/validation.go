package ledger

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/filetime"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A commitValidator says whether reads are current, and what a commit would change. It knows nothing of who waits.
type commitValidator struct{ *term }

func (cv *commitValidator) check(read *question) *pb.Response {
	if err := cv.checkFork(read.since); err != nil {
		return invalid(err)
	}
	if stale := cv.state.answer(nil, read); len(stale) > 0 {
		return conflict(stale)
	}
	return cv.draft.slabs.responses.Next()
}

// validate returns the keys that changed under a commit. It costs one lookup for each, however old the fork.
func (cv *commitValidator) validate(r *run, c *call) []*pb.Stale {
	s := cv.state
	stale := s.answer(nil, &c.asks)
	if len(stale) == 0 {
		stale = s.answer(stale, &c.commit.implied)
	}
	if len(stale) == 0 && len(r.chunks) > 0 {
		stale = s.staleInChunks(r)
	}
	return stale
}

// complete rebases a commit's edits and adds its directories. It returns p for the result, or else the answer.
func (cv *commitValidator) complete(r *run, commit *pb.Commit, p *prepared) (*prepared, *pb.Response) {
	own, stale, err := rebase(commit.Mutations, cv.state.edited)
	if len(stale) > 0 {
		return nil, conflict(stale)
	}
	if err == nil && len(r.chunks) > 0 {
		err = checkAgainstChunks(r, own)
	}
	if err == nil {
		commit.Mutations, err = cv.withDirs(r, own)
	}
	if err != nil {
		return nil, invalid(err)
	}
	completed := &prepared{cost: p.cost} // it costs what it did when it was submitted
	if r.publication == nil {
		completed.measure(commit, commit.Mutations)
	} else { // which has the directories' effects
		completed.measure(commit, own)
		completed.loggedBytes += r.publication.dirs.bytes
	}
	return completed, nil
}

func (cv *commitValidator) withDirs(r *run, mutations []*pb.Mutation) ([]*pb.Mutation, error) {
	var planner *chunkPlanner
	switch {
	case r.publication != nil:
		planner = &r.publication.dirs
	case len(r.chunks) > 0 || slices.ContainsFunc(mutations, func(m *pb.Mutation) bool { return childGain(m) != 0 }):
		planner = &chunkPlanner{dirPlan: newDirPlan(&cv.state.dirs, r)}
	default:
		return mutations, nil
	}
	if _, err := planner.advance(r.chunks, math.MaxInt); err != nil {
		return nil, err
	}
	return planner.finish(mutations)
}

// rebase returns the mutations with each edit moved past those committed since its base.
func rebase(submitted []*pb.Mutation, edited map[string]*edit.History) (mutations []*pb.Mutation, stale []*pb.Stale, err error) {
	if !slices.ContainsFunc(submitted, func(m *pb.Mutation) bool { return m.Op == pb.Mutation_EDIT_FILE }) {
		return submitted, nil, nil
	}
	mutations = slices.Clone(submitted)
	merger := filetime.Merger{Commit: submitted}
	for i, m := range submitted {
		if m.Op != pb.Mutation_EDIT_FILE {
			continue
		}
		rebased, err := edited[m.Key].Rebase(m.Edit)
		if lost, ok := errors.AsType[*edit.Conflict](err); ok {
			key := keys.File(m.Key)
			if lost.Entry != "" {
				key = keys.Entry(m.Key, lost.Entry)
			}
			stale = append(stale, &pb.Stale{Key: key, Version: lost.Version})
			continue
		}
		if err != nil {
			return nil, stale, fmt.Errorf("%q: %w", m.Key, err)
		}
		mutations[i] = merger.Rebased(m, rebased)
	}
	return mutations, stale, nil
}

// contested returns all that a commit changes if any of that is reserved, and otherwise nil.
func (cv *commitValidator) contested(r *run, commit *pb.Commit, p *prepared) []keys.Key {
	table := cv.state.reservations
	if table.Len() == 0 {
		return nil
	}
	cv.scratch = cv.state.appendChunkChanges(append(cv.buffer(), p.changed...), r)
	cv.scratch = r.appendCommitList(cv.scratch)
	if commit.Policy != nil {
		cv.scratch = append(cv.scratch, keys.Policy())
	}
	if !table.Touches(cv.scratch) {
		return nil
	}
	return cv.scratch
}

// appendCommitList adds the key of the list that a run's commit joins, if it is a tenant's own work.
func (r *run) appendCommitList(changed []keys.Key) []keys.Key {
	if r.Operators || r.Bookkeeping {
		return changed
	}
	return append(changed, keys.CommitsOf(r.Tenant))
}

// appendImplied adds the reads without which mutations would not apply, whether or not the caller listed them.
func appendImplied(read []keys.Key, mutations []*pb.Mutation) []keys.Key {
	for _, m := range mutations {
		switch m.Op {
		case pb.Mutation_PUT_FILE, pb.Mutation_DELETE_FILE:
			read = append(read, keys.File(m.Key))
		case pb.Mutation_EDIT_FILE:
			read = append(read, keys.Base(m.Key))
		case pb.Mutation_RECEIVE:
			read = append(read, keys.Oldest(m.Key))
		}
		if m.Op == pb.Mutation_PUT_FILE && m.Creates {
			read = append(read, keys.Dir(m.Key))
			for dir := keys.Parent(m.Key); dir != ""; dir = keys.Parent(dir) {
				read = append(read, keys.File(dir))
			}
		}
	}
	return read
}

func appendChanged(changed []keys.Key, mutations []*pb.Mutation) []keys.Key {
	for _, m := range mutations {
		keys.Changed(m, func(key keys.Key, _ bool) { changed = append(changed, key) })
	}
	return changed
}
