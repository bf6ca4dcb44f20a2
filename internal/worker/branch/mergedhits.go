package branch

import (
	"maps"
	"reflect"
	"slices"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/gitignore"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/search"
)

// A search is followed over the committed files. Where the branch has edited one, the agent was shown the hit in its own
// file instead. So once another run has edited that too, what counts is the hit in the file that the two merge into,
// whether or not the committed hit has changed. The same goes for an ignore file that the branch has edited.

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

// differsOnceMerged returns a path at which a search would give another result, with the edited files merged, or "".
func (b *Branch) differsOnceMerged(s *recordedSearch) (string, error) {
	if path, err := b.forgiveHidden(s); path != "" || err != nil {
		return path, err
	} else if path, err := b.mergedHitDiffers(s); path != "" || err != nil {
		return path, err
	}
	return b.mergedIgnoresDiffer(s)
}

// forgiveHidden is differs, without the committed hits that nobody was shown.
func (b *Branch) forgiveHidden(s *recordedSearch) (string, error) {
	for {
		path := s.differs()
		edited, known := s.edited[path]
		e := b.paths[path]
		if !known || s.Differs() != path || !s.Keeps(path, agent.HitFile) || e.file == nil || e.file.revision != edited.revision || !b.mayBeExcused(e) ||
			s.Times || s.Versions {
			return path, nil
		}
		found, err := b.options.Searches.Lookup(b.ctx, s.Version, []string{path})
		if err != nil {
			return path, err
		}
		now, same, err := b.tryMerged(s, e, found[0])
		if !same || err != nil {
			return path, err
		}
		s.Exchange(path, edited.hidden, now)
		s.edited[path] = editedHit{edited.revision, now}
	}
}

// overtaken returns those of some paths whose files the branch has edited under a rule, and another run by the search's version.
func (b *Branch) overtaken(s *recordedSearch, paths []string) (map[string]*pb.Entry, error) {
	paths = slices.DeleteFunc(paths, func(path string) bool {
		e := b.paths[path]
		return e == nil || !e.changed || e.file == nil || e.file.isLink() || !b.mayBeExcused(e)
	})
	committed := map[string]*pb.Entry{}
	for batch := range slices.Chunk(paths, lookupBatch) {
		found, err := b.options.Searches.Lookup(b.ctx, s.Version, batch)
		if err != nil {
			return nil, err
		}
		for i, path := range batch {
			// A file that was replaced is a conflict of its own.
			if base := b.paths[path].base; found[i].Kind == pb.Entry_FILE && found[i].BaseVersion == base.BaseVersion && found[i].Version > base.Version {
				committed[path] = found[i]
			}
		}
	}
	return committed, nil
}

// mergedHitDiffers returns an edited file whose hit the merge changes, or "".
func (b *Branch) mergedHitDiffers(s *recordedSearch) (string, error) {
	var paths []string
	for p, kept := range s.own {
		if kept && p.kind == agent.HitFile && s.ReadsContent(p.path) {
			paths = append(paths, p.path)
		}
	}
	committed, err := b.overtaken(s, paths)
	for _, path := range slices.Sorted(maps.Keys(committed)) {
		e := b.paths[path]
		pair := [2]uint64{e.file.revision, committed[path].Version}
		if s.agreed[path] == pair {
			continue
		} else if _, same, err := b.tryMerged(s, e, committed[path]); !same || err != nil {
			return path, err
		}
		s.agreed[path] = pair
	}
	return "", err
}

// tryMerged returns the hit in the committed file at the search's version, and whether merging that in leaves the hit that was shown.
func (b *Branch) tryMerged(s *recordedSearch, e *entry, found *pb.Entry) (committed agent.Hit, same bool, err error) {
	if !b.space.fitsDraft(e.file.size()) {
		return committed, false, nil
	}
	ours, err := b.readAll(e.file)
	if err != nil {
		return committed, false, err
	}
	theirs, merged, err := b.mergeCommitted(s, e, found, ours)
	if merged == nil || err != nil {
		return committed, false, err
	}
	try := func(content []byte) agent.Hit {
		file := &pb.Entry{Kind: pb.Entry_FILE, Mode: found.Mode, Size: uint64(len(content))}
		hit, _ := s.Try(e.path, file, search.MaxFileSize, func(length uint64) ([]byte, error) { return content[:length], nil }) // only reading can fail
		return hit
	}
	// If the branch has since changed the hit itself, nothing is left to tell whether the other edit would have.
	own := try(ours)
	shown, known := s.shown[e.path]
	return try(theirs), reflect.DeepEqual(own, try(merged)) && (!known || shown == search.Fingerprint(own)), nil
}

// mergeCommitted returns a committed file, and what some content of the branch's makes of it, or nil if they do not merge.
func (b *Branch) mergeCommitted(s *recordedSearch, e *entry, found *pb.Entry, ours []byte) (theirs, merged []byte, err error) {
	if found.Kind != pb.Entry_FILE || found.BaseVersion != e.base.BaseVersion || !b.space.fitsDraft(int64(len(ours))+int64(e.base.Size+found.Size)) {
		return nil, nil, nil
	}
	base, err := b.readOrigin(b.originOf(e), 0, int(e.base.Size))
	if err != nil {
		return nil, nil, err
	}
	if theirs, err = b.options.Searches.Read(b.ctx, s.Version, search.File{Path: e.path, Entry: found}, found.Size); err != nil {
		return nil, nil, err
	}
	if typed := e.file.typed(); typed.Lines != nil { // the commit validates those lines
		return theirs, typed.Onto(theirs), nil
	}
	merged, merges, err := b.MergeFiles(b.guess(e.path).Rule, base, ours, theirs)
	if !merges {
		return nil, nil, err
	}
	return theirs, append([]byte{}, merged...), nil
}

// mergedIgnoresDiffer returns an edited ignore file, if the merge of those changes what the search leaves out, or "".
func (b *Branch) mergedIgnoresDiffer(s *recordedSearch) (path string, err error) {
	obeyed := map[string][]byte{}
	for _, own := range s.Spec.IgnoreFiles {
		obeyed[own.Path] = own.Content
	}
	committed, err := b.overtaken(s, slices.Collect(maps.Keys(obeyed)))
	if len(committed) == 0 {
		return "", err
	}
	for _, path = range slices.Sorted(maps.Keys(committed)) {
		_, merged, err := b.mergeCommitted(s, b.paths[path], committed[path], obeyed[path])
		if merged == nil || err != nil {
			return path, err
		}
		obeyed[path] = merged[:min(len(merged), gitignore.MaxFileSize)]
	}
	supposed := *s
	if supposed.Result, err = s.Obeying(b.ctx, obeyed); err == nil && supposed.differs() == "" {
		return "", nil
	}
	return path, err
}
