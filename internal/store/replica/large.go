package replica

import (
	"errors"
	"maps"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A merged file is watched from watchedSize on, since it can only be edited until it reaches the limit on a file.
const watchedSize, maxWatched = limits.FileSize >> 10, 4096

func isWatched(file *pb.Entry) bool { return file.Edits > 0 && file.Size >= watchedSize }

// watch takes only very large files once it has many.
func (m *merged) watch(path string, file *pb.Entry) {
	if !isWatched(file) {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.watched[path] && (len(m.watched) < maxWatched || file.Size >= limits.FileSize/16) {
		m.watched[strings.Clone(path)] = true
	}
}

// LargeMerged returns the size of each large merged file, by path.
func (r *Replica) LargeMerged() (map[string]uint64, error) {
	r.merged.mutex.Lock()
	paths := maps.Clone(r.merged.watched)
	r.merged.mutex.Unlock()
	sizes := map[string]uint64{}
	for path := range paths {
		file, err := r.newestAt(path)
		if err != nil && !errors.Is(err, ErrNotHeld) {
			return nil, err
		} else if err == nil && isWatched(file) {
			sizes[path] = file.Size
			continue
		}
		r.merged.mutex.Lock()
		delete(r.merged.watched, path)
		r.merged.mutex.Unlock()
	}
	return sizes, nil
}

func (r *Replica) newestAt(path string) (*pb.Entry, error) {
	s, at, err := r.held(uint32(keys.ShardOfPath(path, len(r.shards))))
	if err != nil {
		return nil, err
	}
	found, err := r.find(s, name{pb.Space_PATHS, path}, at.version)
	if err != nil {
		return nil, err
	}
	return found.entry()
}
