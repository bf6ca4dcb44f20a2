package gitbridge

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/gitmessage"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// writeHistory writes a git commit for each version in (after, last] that changed a file or a submodule, or imported a revision.
func (s *stream) writeHistory(after, last uint64, progress func(version, last uint64)) error {
	if err := s.recallUnnoted(after); err != nil {
		return err
	}
	request := &api.ReplayRequest{After: after, Last: last, ForGit: true, ReadsVeiledNotes: true}
	return s.ReplayWith(s.ctx, request, func(change *api.FileChange) error {
		if err := s.apply(change); err != nil || change.Commit == nil {
			return err
		}
		if progress != nil {
			progress(change.Version, last)
		}
		if err := s.writeVersion(change.Commit); err != nil {
			return err
		}
		// Only the last version of a batch was checked.
		if s.pause != nil && change.Version < last && change.Commit.CheckedVersion <= change.Version && s.pause(change.Version) {
			return errPaused
		}
		return nil
	})
}

var errPaused = errors.New("the export has paused")

// writeVersion ends the commit under way, whose changes have all been applied.
func (s *stream) writeVersion(commit *api.Commit) error {
	message := messageOf(commit)
	switch {
	case s.wider || s.prefix != "" && commit.ChangesOmitted: // whatever it says may be about the rest
		commit, message = anonymous(commit), fmt.Sprintf("Version %d\n\n", commit.Version)
	case len(s.joined) > 0 && s.imported != nil && s.imported.Mirrored: // the host has its subject already
		message = messageOf(&api.Commit{Message: fmt.Sprintf("Merge commit '%.12s'", s.joined[0]), Tenant: commit.Tenant, Run: commit.Run})
	case s.prefix != "" && s.imported != nil: // a version that it names may have been a wider one
		message = mergedWithAuthor().ReplaceAllString(message, "$1")
	}
	if s.stale {
		return s.writeSnapshot(commit, message)
	}
	if revision := trailer(commit.Message, access.GitTrailer); revision != "" && s.imported == nil && s.prefix == "" {
		if err := s.joinUnnoted(commit.Tenant, revision); err != nil {
			return err
		}
	}
	if err := s.reconvert(commit.Version); err != nil {
		return err
	}
	return s.writeCommit(commit, message, false)
}

// anonymous returns a commit without its run, author and message.
func anonymous(commit *api.Commit) *api.Commit {
	return &api.Commit{Version: commit.Version, Hash: commit.Hash, UnixNs: commit.UnixNs, Tenant: "branchyard"}
}

// messageOf spoils any of an export's trailers that the run's own message has.
func messageOf(commit *api.Commit) string {
	text := defuse(cmp.Or(strings.TrimSpace(commit.Message), "Run "+commit.Run), runTrailer, clusterTrailer, versionTrailer, hashTrailer, viewTrailer, prefixTrailer, historyTrailer)
	return gitmessage.WithTrailers(text, fmt.Sprintf("Branchyard-Tenant: %s\n%s%s\n", commit.Tenant, runTrailer, commit.Run))
}

// apply adds a change to the commit under way.
func (s *stream) apply(change *api.FileChange) error {
	path, err := api.UnquotePath(change.Path)
	if err != nil {
		return err
	} else if change.Kind == api.FileChange_KIND_CONTEXT {
		return s.applyNote(path, change.Data)
	}
	path, inside := s.relative(path)
	if s.wider = s.wider || !inside; !inside || s.stale {
		return nil
	}
	switch change.Kind {
	case api.FileChange_KIND_SPLICED:
		file, err := s.splice(path, change)
		if err != nil {
			return err
		}
		return s.putSpliced(path, file, source{change.Version, s.imported})
	case api.FileChange_KIND_OMITTED:
		if change.Mode, change.Data, err = s.read(path, change.Version); err != nil {
			return err
		}
	}
	if delete(s.merged.newest, path); change.Kind != api.FileChange_KIND_DELETED {
		if isAttributes(path) && !s.submodules.inTheWayOf(path) {
			s.attributes.set(path, gitMode(change.Mode), change.Data)
		}
		return s.putWhole(path, change.Mode, change.Data, source{change.Version, s.imported})
	}
	if !s.submodules.inTheWayOf(path) {
		s.attributes.set(path, 0, nil)
		s.remember(path, nil)
		s.changes = append(s.changes, treeChange{path: path})
	}
	return nil
}

func (s *stream) applyNote(key string, value []byte) error {
	about, _ := access.GitNotePath(key)
	if s.wider = s.wider || !access.Within(about, s.prefix); s.stale {
		return nil
	}
	if path, isSubmodule := strings.CutPrefix(key, access.GitSubmodules+s.full("")); isSubmodule {
		// The files that a submodule hid come back when it goes.
		s.stale = !s.putSubmodule(path, string(value)) && s.submodules.commits[path] != ""
		return nil
	}
	revision, dir, n, isNote := parseNote(strings.TrimPrefix(key, access.GitImports), value)
	if !isNote || !strings.HasPrefix(key, access.GitImports) {
		return nil
	}
	if s.imported = &n; dir != s.prefix || n.Picked {
		return nil
	}
	if s.forMirror {
		if onHost, err := s.repo.holds(s.hostTip, revision); err != nil || !onHost && !n.Mirrored {
			return err
		} else if !onHost {
			return errDropped
		}
	}
	return s.join(revision)
}

// veiled stands for a path in a note, which tenants can read that may not know the path. It is no path itself.
func veiled(path string) string { return fmt.Sprintf("/%.8x", sha256.Sum256([]byte(path))) }

// join makes a revision a parent of the commit under way, if the repository has it and the branch does not.
func (s *stream) join(revision string) error {
	found, err := s.repo.present(revision)
	if err != nil || len(found) == 0 {
		return err
	}
	if s.parent != "" {
		if has, err := s.repo.isAncestor(revision, s.parent); err != nil || has {
			return err
		}
	}
	s.joined = append(s.joined, revision)
	return nil
}

func (s *stream) putSubmodules(commits map[string]string) {
	s.submodules = newSubmodules(nil)
	for _, path := range slices.Sorted(maps.Keys(commits)) {
		s.putSubmodule(path, commits[path])
	}
}

// putSubmodule reports false if git cannot hold it.
func (s *stream) putSubmodule(path, commit string) bool {
	if !s.repo.isID(commit) || limits.CheckPath(path) != nil || forbidden(path, true) || s.submodules.cover(keys.Parent(path)) {
		if commit != "" {
			s.report.Skipped = append(s.report.Skipped, api.QuotePath(path))
		}
		return false
	}
	s.submodules.add(path, commit)
	s.changes = append(s.changes, treeChange{path: path, mode: submoduleMode, id: commit})
	return true
}

const squashSubject = "Versions %d to %d"

// writeSquashed writes the versions in (after, last] as one git commit.
func (s *stream) writeSquashed(after uint64, last *api.Commit) error {
	return s.writeSnapshot(anonymous(last), fmt.Sprintf(squashSubject+"\n\n", after+1, last.Version))
}

// writeSnapshot writes all of the prefix at a version, in place of the commit under way.
func (s *stream) writeSnapshot(commit *api.Commit, message string) error {
	s.pending = pending{}
	clear(s.merged.newest)
	files, err := s.list(commit.Version, s.prefix)
	if err != nil {
		return err
	}
	attributes, err := s.loadAttributes(commit.Version, s.prefix, files)
	if err != nil {
		return err
	}
	s.attributes.close()
	s.attributes = attributes
	if err := attributes.learn(slices.DeleteFunc(slices.Sorted(maps.Keys(files)), isForbiddenFile)...); err != nil {
		return err
	}
	imported, err := readNotes(s.ctx, s.Client, commit.Version, "")
	if err == nil {
		err = s.applyAllNotes(commit.Version, imported)
	}
	if err != nil {
		return err
	}
	imports := map[uint64]*note{}
	for _, all := range imported {
		for _, n := range all {
			imports[n.version] = &n
		}
	}
	if !s.keptHasAttributesOf(files) {
		s.kept = nil
	}
	s.putUnchanged(files)
	if err := s.readEach(commit.Version, files, func(path string, file *api.File) error {
		return s.putWhole(path, file.Entry.Mode, file.Data, source{file.Entry.Version, imports[file.Entry.Version]})
	}); err != nil {
		return err
	}
	return s.writeCommit(commit, message, true)
}

// putUnchanged adds those of some files whose blobs are kept, and takes them off the list.
func (s *stream) putUnchanged(files map[string]*api.Entry) {
	for path, file := range files {
		if e := s.kept[path]; e.isBlob() && file.Version <= s.keptAt && !s.submodules.inTheWayOf(path) {
			s.changes = append(s.changes, treeChange{path: path, mode: e.mode, id: e.id})
			delete(files, path)
		}
	}
}

// readEach visits some files of the prefix. It asks for them singly if they are few beside those that are kept.
func (s *stream) readEach(version uint64, files map[string]*api.Entry, visit func(path string, file *api.File) error) error {
	const filesPerCall = 16 // about as many as a walk gives in the time of one call
	requests := []*api.ExportRequest{{Path: api.QuotePath(s.prefix), At: &version}}
	if len(files)*filesPerCall <= len(s.kept) {
		requests = nil
		for path := range files {
			requests = append(requests, &api.ExportRequest{Path: api.QuotePath(s.full(path)), At: &version, OneFile: true})
		}
	}
	for _, request := range requests {
		if _, err := s.Walk(s.ctx, request, func(path string, file *api.File) error {
			if path, _ = s.relative(path); files[path] == nil {
				return nil
			}
			return visit(path, file)
		}); err != nil {
			return err
		}
	}
	return nil
}

func isForbiddenFile(path string) bool { return forbidden(path, false) }

// newestOf returns those of some revisions that the repository has, and that no other of them descends from.
func (s *stream) newestOf(revisions []string) ([]string, error) {
	revisions, err := s.repo.present(revisions...)
	if err != nil {
		return nil, err
	}
	return s.repo.narrow(revisions, "merge-base", "--independent")
}

// applyAllNotes gives the commit under way a version's submodules, and as parents the newest revisions that it has imported.
func (s *stream) applyAllNotes(version uint64, imported map[string]notes) error {
	last, _, lastErr := readLastImported(s.repo, s.Client, version, s.caller.Tenant, s.prefix)
	commits, err := readSubmodules(s.ctx, s.Client, version, s.prefix)
	if err := errors.Join(lastErr, err); err != nil {
		return err
	}
	if len(imported[s.prefix]) == 0 {
		unnoted, err := s.repo.readTree(last)
		if err != nil {
			return err
		}
		maps.Copy(commits, unnoted.submodules())
	}
	if s.putSubmodules(commits); s.forMirror {
		s.joined = s.otherParents
		return nil
	}
	newest, err := s.newestOf(slices.Sorted(maps.Keys(imported[s.prefix].whole(last))))
	for _, revision := range newest {
		_, sourceErr := s.addSource(revision)
		err = cmp.Or(err, sourceErr, s.join(revision))
	}
	return err
}

func (s *stream) putWhole(path string, mode uint32, data []byte, from source) (err error) {
	if refused, err := s.skipIfRefused(path, from, func() []byte { return data }); refused || err != nil {
		return err
	}
	mark := s.put(path, mode)
	if mark == 0 {
		return nil
	}
	if gitMode(mode) != linkMode {
		data, err = s.blobFrom(path, data, from)
	}
	s.writeBlob(mark, int64(len(data)), bytes.NewReader(data))
	return err
}

// skipIfRefused leaves out a file of an agent's that would keep the branch from being pushed, and reports whether it did.
func (s *stream) skipIfRefused(path string, from source, content func() []byte) (bool, error) {
	if !isInspected(path) || s.submodules.inTheWayOf(path) {
		return false, nil
	}
	refused, err := s.repo.refuses(path, content())
	if refused && err == nil {
		var came origin
		came, err = s.originOf(path, content(), from)
		refused = came != fromGit
	}
	if refused {
		s.report.Skipped, s.changes = append(s.report.Skipped, api.QuotePath(path)), append(s.changes, treeChange{path: path})
	}
	return refused, err
}

// put adds a file to the commit under way, and returns the mark that its blob must have, or zero if git cannot hold it.
func (s *stream) put(path string, mode uint32) (mark int) {
	mode = gitMode(mode)
	if blocked := s.submodules.inTheWayOf(path); blocked || forbidden(path, mode == linkMode) {
		if s.report.Skipped = append(s.report.Skipped, api.QuotePath(path)); !blocked {
			s.changes = append(s.changes, treeChange{path: path})
		}
		return 0
	}
	s.marks++
	s.changes = append(s.changes, treeChange{path: path, mode: mode, mark: s.marks})
	return s.marks
}
