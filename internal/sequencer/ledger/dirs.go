package ledger

import (
	"fmt"
	"slices"
	"strings"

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
	files, dirs, size := 0, 0, 0
	for _, chunk := range chunks {
		files += len(chunk.Puts) + len(chunk.Deletes)
		dirs += len(chunk.Dirs)
	}
	counts := dirCounts{state: s.dirs, places: make(map[string]int, dirs), changed: make([]dirCount, 0, dirs)}
	for _, chunk := range chunks {
		for i, dir := range chunk.Dirs {
			size += counts.propagate(dir, chunk.Gains[i])
			if err := limits.CheckDirs(size, files); err != nil {
				return nil, err
			}
		}
	}
	for _, m := range mutations {
		if gain := childGain(m); gain != 0 {
			size += counts.propagate(keys.Parent(m.Key), gain)
			if err := limits.CheckDirs(size, files); err != nil {
				return nil, err
			}
		}
	}
	for _, m := range mutations {
		if m.Op == pb.Mutation_PUT_FILE && counts.of(m.Key).after > 0 {
			return nil, fileAndDir(m.Key)
		}
	}
	flipped := slices.DeleteFunc(counts.changed, func(c dirCount) bool {
		return c.after >= 0 && (c.dir == "" || c.before > 0 == (c.after > 0))
	})
	slices.SortFunc(flipped, func(a, b dirCount) int { return strings.Compare(a.dir, b.dir) })
	var removed, added []*pb.Mutation
	for _, c := range flipped {
		switch {
		case c.after < 0:
			return nil, fmt.Errorf("the commit deletes more files than the directory %q has", c.dir)
		case c.after > 0:
			added = append(added, &pb.Mutation{Op: pb.Mutation_ADD_DIR, Key: c.dir})
		default:
			removed = append(removed, &pb.Mutation{Op: pb.Mutation_REMOVE_DIR, Key: c.dir})
		}
	}
	return slices.Concat(removed, mutations, added), nil
}

// dirCounts has the number of names in some directories, before a commit and after it.
type dirCounts struct {
	state   map[string]int64
	changed []dirCount
	places  map[string]int // in changed
}

type dirCount struct {
	dir           string
	before, after int64
}

func (d *dirCounts) of(dir string) *dirCount {
	place, found := d.places[dir]
	if !found {
		count := d.state[dir]
		place = len(d.changed)
		d.places[dir], d.changed = place, append(d.changed, dirCount{dir, count, count})
	}
	return &d.changed[place]
}

// dirRecordBytes is what a directory's mutation takes besides its path.
const dirRecordBytes = 8

// propagate adds to a directory's count, and to its parent's if it thereby appears or vanishes.
// It returns by how much that changes the size of the directories' mutations.
func (d *dirCounts) propagate(dir string, gain int64) (size int) {
	for {
		c := d.of(dir)
		existed := c.after > 0
		c.after += gain
		if dir == "" || existed == (c.after > 0) {
			return size
		}
		if existed == (c.before > 0) {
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
