package gitrepo

import (
	"errors"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/history/gitformat"
)

// What git shows of a file or a directory is a read of it, whichever commit it comes from. A file's is recorded where
// its blob is served. Git opens trees for its own needs too, so a directory's is recorded by the command's words.

// dependOn records the read of a file whose content is about to be shown. The repository may be behind the branch, so
// it fails if the file has changed in between.
func (r *Repository) dependOn(path string) error {
	if !r.Rules().CanRead(path) {
		return nil // nothing of it is shown
	}
	if err := r.readFiles([]string{path}); err != nil {
		return err
	}
	if r.Checkout != nil {
		return r.Branch.DependOnPast(path)
	}
	shown, version := r.shownVersion.Load(), r.Branch.Version()
	if shown == version {
		return nil
	}
	if differ, err := r.filesDiffer([]string{path}, shown, version); !differ {
		return err
	}
	return r.Branch.RefusePast(path, shown)
}

// serveCopies serves every object that git has written in this run. Git prefers its own copy of one, and so would show
// a file with the same content without asking for it.
func (r *Repository) serveCopies() error {
	const objects = ".git/objects"
	paths, err := r.filesUnder(objects)
	for i := 0; err == nil && i < len(paths); i++ {
		id, isID := gitformat.ParseID(strings.ReplaceAll(strings.TrimPrefix(paths[i], objects), "/", ""))
		if _, isTree := r.objects.source(id).(*directory); isID && !isTree {
			err = unlessOutdated(r.serve(id)) // the caller is about to catch up
		}
	}
	return err
}

// unlessOutdated drops the error that asks for a command to be run again.
func unlessOutdated(err error) error {
	if errors.Is(err, syscall.EAGAIN) {
		return nil
	}
	return err
}

// listings returns those that the command shows of the tree of a directory.
func (c *call) listings(top string) (queries []agent.Query) {
	within := func(dir string) string { return strings.Trim(top+"/"+dir, "/") }
	for _, dir := range c.Listed {
		queries = append(queries, ownNames(within(dir)))
	}
	for i := 0; c.ListsNames && i < len(c.Subtrees); i++ {
		queries = append(queries, agent.Query{Path: within(c.Subtrees[i])})
	}
	return queries
}

func ownNames(dir string) agent.Query { return agent.Query{Path: dir, MaxDepth: 1, Dirs: true} }

// readNames records some listings, and reports whether any exists. If the command shows the ids of their files, it
// returns those files.
func (c *call) readNames(queries []agent.Query) (found bool, files []string, err error) {
	for _, query := range queries {
		query.Hidden, query.NoIgnore, query.Links = true, true, true
		hits, err := c.Branch.SearchNames(query)
		if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.EACCES) {
			continue
		}
		if err != nil {
			return false, nil, err
		}
		found = true
		for _, hit := range hits {
			if c.ShowsIDs && hit.Kind != agent.HitDirectory {
				files = append(files, hit.Path)
			}
		}
	}
	return found, files, nil
}

// readFiles records reads that count toward the quota.
func (r *Repository) readFiles(paths []string) error {
	asGit := branch.FS{Branch: r.Branch, Program: func() string { return "git" }}
	for _, path := range paths {
		_, err := asGit.Stat(path)
		if err != nil && !errors.Is(err, syscall.ENOENT) && !errors.Is(err, syscall.ENOTDIR) {
			return err
		}
	}
	return nil
}
