package gitbridge

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
	"strconv"
	"sync"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/merge"
)

// Equal changes
//
// If both sides add the same line or raise a count alike, their files are equal, and taking either loses one change.
// But git copies commits, so the two may be one change. The bytes cannot tell, and the log can: see
// journal/equal-changes-in-an-import.md.

var versionLine = regexp.MustCompile(`(?m)^ *` + versionTrailer + `(\d+)$`)

// An equalChanges judges the files that both sides have changed to the same content.
type equalChanges struct {
	*importer
	bases        []string
	base, theirs tree
	origins      func() (*provenance, error)
}

func (i *importer) newEqualChanges(bases []string, base, theirs tree) *equalChanges {
	return &equalChanges{i, bases, base, theirs, sync.OnceValues(func() (*provenance, error) { return i.readProvenance(i.head) })}
}

// areTwo reports whether the workspace's change to a file is equal to the revision's, was made by itself, and so would be lost.
func (e *equalChanges) areTwo(path string, ours entry) (bool, error) {
	base, rule := e.base[path], e.rule(path)
	if len(e.bases) == 0 || !ours.isFile() || ours.id != e.theirs[path].id || ours.id == base.id || rule.Kind == merge.None || rule.Kind == merge.Lines {
		return false, nil
	}
	var before []byte
	after, err := e.objects.read(ours.id)
	if base.isFile() && err == nil {
		before, err = e.objects.read(base.id)
	}
	if err != nil {
		return false, err
	}
	// A rule takes two equal changes for one if they state a fact, and has no say in a replacement.
	if twice, conflict := merge.Files(rule, before, after, after); conflict == nil && bytes.Equal(twice, after) || errors.Is(conflict, merge.ErrNotUnderstood) {
		return false, nil
	}
	return e.changedApart(path, before, after)
}

// changedApart goes back through a file's commits until it was as at the base. It reports whether the revision is no
// copy of one of those.
func (e *equalChanges) changedApart(path string, base, content []byte) (bool, error) {
	name, version := within(e.options.Prefix, path), e.files[path].Version
	for version > e.exportVersion && !bytes.Equal(withLF(content), withLF(base)) {
		commits, err := e.Log(e.ctx, name, &version, 1)
		if err != nil && !errors.Is(err, client.ErrInvalid) {
			return false, err
		}
		if len(commits) == 0 { // the rest is no longer kept
			copied, err := e.copiesDropped(path, version)
			return !copied, err
		} else if commits[0].Version <= e.exportVersion { // the rest is in the base
			return false, nil
		}
		version = commits[0].Version - 1
		before, err := e.ReadFile(e.ctx, name, &version)
		if err != nil && !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrInvalid) {
			return false, err
		}
		if !bytes.Equal(withLF(before), withLF(content)) {
			if copied, err := e.copies(path, commits[0]); !copied || err != nil {
				return true, err
			}
		}
		content = before
	}
	return false, nil
}

// copiesDropped is copies for a version that `retain` has dropped. Only an import leaves a note of where it came from.
func (e *equalChanges) copiesDropped(path string, version uint64) (bool, error) {
	for imported, n := range e.notes {
		if n.version == version {
			return e.stemsFrom(path, imported)
		}
	}
	return false, nil
}

func (e *equalChanges) originOf(name string, file *api.Entry) (origin, error) {
	origins, err := e.origins()
	if err != nil {
		return fromRun, err
	}
	return origins.originOf(name, file.Version, file.Sha256)
}

// copies reports whether the revision's change to a file may be a copy of a commit's.
func (e *equalChanges) copies(path string, commit *api.Commit) (bool, error) {
	if imported := trailer(commit.Message, access.GitTrailer); imported != "" {
		return e.copiesImport(path, commit.Version, imported)
	}
	ids, err := e.repo.revList(e.revision, e.bases, "--full-history", "--", path)
	if err != nil {
		return false, err
	}
	var reviewed []string
	for _, id := range ids {
		raw, err := e.objects.read(id)
		if err != nil {
			return false, err
		}
		for _, line := range versionLine.FindAllSubmatch(raw, -1) { // an export that was picked, rebased or squashed
			if version, _ := strconv.ParseUint(string(line[1]), 10, 64); version >= commit.Version {
				return true, nil
			}
		}
		for _, line := range runLine.FindAllSubmatch(raw, -1) {
			reviewed = append(reviewed, string(line[1]))
		}
	}
	if origins, err := e.origins(); err != nil {
		return false, err
	} else if origins.restored && commit.Version == restoredVersion {
		origin, err := e.originOf(within(e.options.Prefix, path), &api.Entry{Version: restoredVersion, Sha256: e.files[path].Sha256})
		return origin != fromRun || len(reviewed) > 0, err
	}
	return e.isReviewOf(commit, reviewed)
}

// isReviewOf reports whether a commit applied a run that the revision names, or whose review branch the repository has.
func (e *equalChanges) isReviewOf(commit *api.Commit, reviewed []string) (bool, error) {
	state, err := e.GetRun(e.ctx, commit.Run, false)
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrDenied) { // it is another tenant's
		return len(reviewed) > 0, nil
	}
	applied := state.GetReceipt().GetAppliedFrom()
	if applied == "" || err != nil {
		return false, err
	}
	branches, err := e.repo.run("for-each-ref", "refs/heads/run/"+applied, "refs/remotes/*/run/"+applied)
	return branches != "" || slices.Contains(reviewed, applied), err
}
