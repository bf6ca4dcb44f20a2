package branch

import (
	"reflect"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/search"
)

// A search is followed over the committed files. Where the branch has edited one, the agent was shown the hit in its own
// file instead. So if another run's edit changes the committed hit, what counts is the hit in the file that the two merge into.

// An editedHit is about a file that the branch had edited when it first made a search.
type editedHit struct {
	revision uint64
	hidden   agent.Hit // in the committed file
}

// hide notes the committed hit of an edited file.
func (b *Branch) hide(s *recordedSearch, hit agent.Hit) {
	if e := b.paths[hit.Path]; e.isFile() && b.mayBeExcused(e) {
		s.edited[hit.Path] = editedHit{e.file.revision, hit}
	}
}

// differsOnceMerged is differs, without the edited files in which the search would find the same once they had merged.
func (b *Branch) differsOnceMerged(s *recordedSearch) (string, error) {
	for {
		path := s.differs()
		edited, known := s.edited[path]
		e := b.paths[path]
		if !known || s.Differs() != path || !s.Keeps(path, agent.HitFile) || e.file == nil || e.file.revision != edited.revision || !b.mayBeExcused(e) {
			return path, nil
		}
		now, same, err := b.tryMerged(s, e)
		if !same || err != nil {
			return path, err
		}
		s.Exchange(path, edited.hidden, now)
		s.edited[path] = editedHit{edited.revision, now}
	}
}

// tryMerged returns the hit in the committed file at the search's version, and whether merging that in leaves the branch's own hit as it is.
func (b *Branch) tryMerged(s *recordedSearch, e *entry) (committed agent.Hit, same bool, err error) {
	found, err := b.options.Searches.Lookup(b.ctx, s.Version, []string{e.path})
	if err != nil || found[0].Kind != pb.Entry_FILE || found[0].BaseVersion != e.base.BaseVersion || s.Times || s.Versions ||
		!b.space.fitsDraft(e.file.size()+int64(e.base.Size+found[0].Size)) {
		return committed, false, err
	}
	base, err := b.readOrigin(b.originOf(e), 0, int(e.base.Size))
	if err != nil {
		return committed, false, err
	}
	ours, err := b.readAll(e.file)
	if err != nil {
		return committed, false, err
	}
	theirs, err := b.options.Searches.Read(b.ctx, s.Version, search.File{Path: e.path, Entry: found[0]}, found[0].Size)
	if err != nil {
		return committed, false, err
	}
	try := func(content []byte) agent.Hit {
		file := &pb.Entry{Kind: pb.Entry_FILE, Mode: found[0].Mode, Size: uint64(len(content))}
		hit, _ := s.Try(e.path, file, search.MaxFileSize, func(length uint64) ([]byte, error) { return content[:length], nil }) // only reading can fail
		return hit
	}
	merged, merges, err := b.MergeFiles(b.guess(e.path).Rule, base, ours, theirs)
	return try(theirs), merges && reflect.DeepEqual(try(ours), try(merged)), err
}
