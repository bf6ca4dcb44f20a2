package ledger

import (
	"fmt"
	"maps"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// childGain returns how a mutation changes the number of names in its directory.
func childGain(m *pb.Mutation) int64 {
	switch {
	case m.Op == pb.Mutation_PUT_FILE && m.Creates, m.Op == pb.Mutation_ADD_DIR:
		return 1
	case m.Op == pb.Mutation_DELETE_FILE, m.Op == pb.Mutation_REMOVE_DIR:
		return -1
	}
	return 0
}

func (s *State) countChildren(dir string, gain int64) {
	if count := s.dirs[dir] + gain; count == 0 {
		delete(s.dirs, dir)
	} else {
		s.dirs[dir] = count
	}
}

// withDirs returns a commit's mutations with the directories that it removes first and those that it adds last.
//
// A directory exists while a file lies under it. No branch can know whether it takes a directory's last file,
// since two that each take one of the last two do not conflict. So the sequencer counts.
func (s *State) withDirs(mutations []*pb.Mutation, chunks []*pb.ChunkSummary) ([]*pb.Mutation, error) {
	if len(chunks) == 0 && !slices.ContainsFunc(mutations, func(m *pb.Mutation) bool { return childGain(m) != 0 }) {
		return mutations, nil
	}
	gains, files, size := map[string]int64{}, 0, 0
	for _, chunk := range chunks {
		files += len(chunk.Puts) + len(chunk.Deletes)
	}
	for _, chunk := range chunks {
		for i, dir := range chunk.Dirs {
			size += s.propagate(gains, dir, chunk.Gains[i])
			if err := limits.CheckDirs(size, files); err != nil {
				return nil, err
			}
		}
	}
	for _, m := range mutations {
		if gain := childGain(m); gain != 0 {
			size += s.propagate(gains, keys.Parent(m.Key), gain)
			if err := limits.CheckDirs(size, files); err != nil {
				return nil, err
			}
		}
	}
	var removed, added []*pb.Mutation
	for _, dir := range slices.Sorted(maps.Keys(gains)) {
		switch before, after := s.dirs[dir], s.dirs[dir]+gains[dir]; {
		case after < 0:
			return nil, fmt.Errorf("the commit deletes more files than the directory %q has", dir)
		case dir == "":
		case before == 0 && after > 0:
			added = append(added, &pb.Mutation{Op: pb.Mutation_ADD_DIR, Key: dir})
		case before > 0 && after == 0:
			removed = append(removed, &pb.Mutation{Op: pb.Mutation_REMOVE_DIR, Key: dir})
		}
	}
	for _, m := range mutations {
		if m.Op == pb.Mutation_PUT_FILE && s.dirs[m.Key]+gains[m.Key] > 0 {
			return nil, fileAndDir(m.Key)
		}
	}
	return slices.Concat(removed, mutations, added), nil
}

// dirRecordBytes is what a directory's mutation takes besides its path.
const dirRecordBytes = 8

// propagate adds to a directory's gains, and to its parent's if it thereby appears or vanishes.
// It returns by how much that changes the size of the directories' mutations.
func (s *State) propagate(gains map[string]int64, dir string, gain int64) (size int) {
	for {
		before := s.dirs[dir] + gains[dir]
		gains[dir] += gain
		if dir == "" || before > 0 == (before+gain > 0) {
			return size
		}
		if before > 0 == (s.dirs[dir] > 0) {
			size += len(dir) + dirRecordBytes
		} else {
			size -= len(dir) + dirRecordBytes
		}
		dir, gain = keys.Parent(dir), max(-1, min(gain, 1))
	}
}

func fileAndDir(path string) error {
	return fmt.Errorf("%q would be both a file and a directory", path)
}
