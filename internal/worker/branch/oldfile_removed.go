package branch

import (
	"slices"
	"sync/atomic"
)

// A program may hold a committed file that the branch has removed or renamed another over. It may go on writing to that,
// which lands nowhere. But once the branch has moved past the file, its bytes are as stale as those of any old file.

// removedFiles has the handles of such files, by the paths that they were committed at.
type removedFiles struct {
	bySource map[string][]*Handle
	// toWatch says that the mirror may have to drop its copy of one.
	toWatch atomic.Bool
}

func (r *removedFiles) add(h *Handle) {
	if h.file.origin.stored == nil {
		return
	} else if r.bySource == nil {
		r.bySource = map[string][]*Handle{}
	}
	h.source = h.file.origin.path
	r.bySource[h.source] = append(r.bySource[h.source], h)
}

func (r *removedFiles) delete(h *Handle) {
	if rest := slices.DeleteFunc(r.bySource[h.source], func(other *Handle) bool { return other == h }); len(rest) > 0 {
		r.bySource[h.source] = rest
	} else {
		delete(r.bySource, h.source)
	}
}

// outdate notes that the branch no longer has the file that it had at a path, at seen.
func (r *removedFiles) outdate(path string, seen uint64) {
	for _, h := range r.bySource[path] {
		h.old = &OldFile{handle: Handle{branch: h.branch, path: path}, seen: seen}
		h.old.watchedAgain.Store(true)
		r.toWatch.Store(true)
	}
	delete(r.bySource, path)
}

func (h *Handle) noteRead() {
	if h.old != nil {
		h.old.noteRead()
	}
}

// WatchesRemoved reports, once, that some Handle may be WatchedAgain.
func (f FS) WatchesRemoved() bool { return f.Branch.old.removed.toWatch.Swap(false) }

// WatchedAgain is as for an OldFile.
func (h *Handle) WatchedAgain() bool {
	h.branch.mu.Lock()
	defer h.branch.mu.Unlock()
	return h.old != nil && h.old.WatchedAgain()
}
