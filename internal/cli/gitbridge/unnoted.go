package gitbridge

import (
	"cmp"
	"errors"
	"path"
	"strings"

	"github.com/branchyard/branchyard/client"
)

// Imports without notes
//
// The first stored format kept one context key for each tenant and directory, and nothing about submodules.
// That key is still read. Until a directory has a note, its submodules are those of the revision in the key.

// readLastImported returns what the first stored format kept in place of notes: the last revision that a tenant
// imported into a directory. The revision is "" unless it is noted and the repository has it.
func readLastImported(repo repository, cluster *client.Client, at uint64, tenant, dir string) (revision string, noted bool, err error) {
	value, err := cluster.Context(repo.ctx, path.Join("private", tenant, "git-import", dir), &at)
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrDenied) {
		return "", false, nil
	} else if err != nil {
		return "", false, err
	}
	found, err := repo.present(string(value))
	return strings.Join(found, ""), true, err
}

// joinUnnoted deals with a version of the first stored format that says it imported a revision.
// Any run can say so in its message, so the tenant's last import must descend from it.
func (s *stream) joinUnnoted(tenant, revision string) error {
	last, _, lastErr := readLastImported(s.repo, s.Client, s.head, tenant, "")
	found, err := s.repo.present(revision)
	if err := errors.Join(lastErr, err); err != nil || last == "" || len(found) == 0 {
		return err
	}
	if vouched, err := s.repo.isAncestor(revision, last); err != nil || !vouched {
		return err
	}
	imported, err := s.repo.readTree(revision)
	if err != nil {
		return err
	}
	commits := imported.submodules()
	for path := range s.submodules.commits {
		if commits[path] == "" {
			s.changes = append(s.changes, treeChange{path: path})
		}
	}
	s.putSubmodules(commits)
	return s.join(revision)
}

// recallUnnoted prepares for the versions after one whose export may have dropped the last import's submodules.
func (s *stream) recallUnnoted(after uint64) error {
	last, _, err := readLastImported(s.repo, s.Client, s.head, s.caller.Tenant, s.prefix)
	if err != nil || last == "" {
		return err
	}
	source, err := s.addSource(last)
	if err != nil || s.parent == "" || after == 0 || len(s.submodules.commits) > 0 {
		return err
	}
	imported, notesErr := readNotes(s.ctx, s.Client, after, "")
	exported, err := s.repo.isAncestor(last, s.parent)
	if exported && len(imported[s.prefix]) == 0 {
		s.putSubmodules(source.submodules())
	}
	return cmp.Or(notesErr, err)
}
