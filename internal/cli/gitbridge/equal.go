package gitbridge

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/merge"
)

// Equal changes
//
// If both sides add the same line or raise a count alike, their files are equal, and taking either loses one change.
// But git copies commits, so the two may be one change. The bytes cannot tell, so they conflict unless the revision's own commits show it: see
// journal/equal-changes-in-an-import.md.

// An equalChanges judges the files that both sides have changed to the same content.
type equalChanges struct {
	*importer
	bases        []string
	base, theirs tree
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
			copied, err := e.copiesForgotten(path, content)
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
			if copied, err := e.copies(path, commits[0], content); !copied || err != nil {
				return true, err
			}
		}
		content = before
	}
	return false, nil
}

// copiesForgotten is copies for the commits that `retain` or a restore has forgotten, which left some content.
// Only an import leaves a note of where it came from, and it must account for all of that content.
func (e *equalChanges) copiesForgotten(path string, content []byte) (bool, error) {
	noted, err := e.repo.present(slices.Collect(maps.Keys(e.notes))...)
	if len(noted) == 0 {
		return false, err
	}
	sinceBases, err := e.repo.revList(strings.Join(noted, "\n"), e.bases)
	for _, revision := range sinceBases {
		if _, isNoted := e.notes[revision]; !isNoted {
			continue
		}
		id, found, err := e.repo.ask("rev-parse", "--quiet", "--verify", revision+":"+path)
		if found && (id == e.repo.blobID(content) || id == e.repo.blobID(withLF(content))) {
			if copied, err := e.stemsFrom(path, revision); copied || err != nil {
				return copied, err
			}
		} else if err != nil {
			return false, err
		}
	}
	return false, err
}

// copies reports whether the revision shows its change to a file to be a copy of a commit's, which left some content.
func (e *equalChanges) copies(path string, commit *api.Commit, content []byte) (bool, error) {
	origins, originsErr := e.origins()
	ids, err := e.repo.revList(e.revision, e.bases, "--full-history", "--", path)
	if err := errors.Join(originsErr, err); err != nil {
		return false, err
	}
	if len(origins) > 0 && commit.Version == restoredVersion {
		return e.copiesForgotten(path, content)
	}
	for _, id := range ids {
		raw, err := e.objects.read(id)
		if err != nil {
			return false, err
		}
		for _, m := range e.mentionsIn(raw) {
			var copied bool
			switch {
			case m.isReview():
				copied, err = e.landedRun(commit, m.run)
			case m.first <= commit.Version && commit.Version <= m.version:
				_, copied, err = e.had(m)
			}
			if copied || err != nil {
				return copied, err
			}
		}
	}
	if imported := trailer(commit.Message, access.GitTrailer); imported != "" {
		return e.copiesImport(path, commit.Version, imported)
	}
	return false, nil
}

// landedRun reports whether a commit is known to have landed a run's kept changes.
func (e *equalChanges) landedRun(commit *api.Commit, run string) (bool, error) {
	state, err := e.GetRun(e.ctx, commit.Run, false)
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrDenied) { // it is another tenant's
		return false, nil
	}
	return state.GetReceipt().GetAppliedFrom() == run, err
}
