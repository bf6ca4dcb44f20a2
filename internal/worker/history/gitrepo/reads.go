package gitrepo

import (
	"errors"
	"slices"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/workspace/gitignore"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// What git shows of a file or a directory is a read of it, whichever commit it comes from. A file's is recorded where
// its blob is served. Git opens trees for its own needs too, so a directory's is recorded by the command's words.
// For programs other than the sandbox's git, see foreign.go.

// dependOn records the reads of files whose content is about to be shown. The repository may be behind the branch, so
// it fails if one has changed in between.
func (r *Repository) dependOn(paths ...string) error {
	rules := r.Rules()
	paths = slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !rules.CanRead(path) }) // nothing of it is shown
	if err := r.readFiles(paths); err != nil {
		return err
	}
	for i := 0; r.Checkout != nil && i < len(paths); i++ {
		if err := r.Branch.DependOnPast(paths[i]); err != nil {
			return err
		}
	}
	shown, version := r.shownVersion.Load(), r.Branch.Version()
	if r.Checkout != nil || shown == version {
		return nil
	}
	changed, err := r.differingFiles(paths, shown, version)
	for i := 0; err == nil && i < len(changed); i++ {
		err = r.Branch.RefusePast(changed[i], shown)
	}
	return err
}

// serveCopies serves every object that git has written in this run. Git prefers its own copy of one, and so would show
// a file with the same content without asking for it.
func (r *Repository) serveCopies() error {
	paths, err := r.filesUnder(gitcall.OwnObjects)
	for i := 0; err == nil && i < len(paths); i++ {
		id, isID := looseID(paths[i])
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
	if top == "" && len(c.AnyCase) > 0 {
		queries = append(queries, c.anyCaseQuery())
	}
	return queries
}

func (c *call) anyCaseQuery() agent.Query {
	where := []string{"-false"}
	for _, pattern := range c.AnyCase {
		where = append(where, "-o", "-ipath", pattern)
	}
	return agent.Query{Where: where}
}

// addAnyCase adds the directories of the files that such pathspecs may match.
func (c *call) addAnyCase(to cone) error {
	if len(c.AnyCase) == 0 {
		return nil
	}
	hits, _, err := c.searchNames(c.anyCaseQuery())
	for _, hit := range hits {
		if !gitignore.InGitDir(hit.Path) {
			to.add(keys.Parent(hit.Path))
		}
	}
	return errors.Join(err, c.current.Load().trunk.addSubmoduleParents(to)) // which no search finds
}

func ownNames(dir string) agent.Query { return agent.Query{Path: dir, MaxDepth: 1, Dirs: true} }

// readNames records some listings, and reports whether any exists. If the command shows the ids of their files, it
// returns those files.
func (c *call) readNames(queries []agent.Query) (found bool, files []string, err error) {
	for _, query := range queries {
		hits, exists, err := c.searchNames(query)
		isSubdir := func(hit agent.Hit) bool { return hit.Kind == agent.HitDirectory && hit.Path != query.Path }
		if c.ShowsIDs && slices.ContainsFunc(hits, isSubdir) {
			var newer []string
			newer, err = c.searchVersions(query.Path)
			files = append(files, newer...)
		}
		if err != nil {
			return false, nil, err
		}
		found = found || exists
		for _, hit := range hits {
			if c.ShowsIDs && hit.Kind != agent.HitDirectory {
				files = append(files, hit.Path)
			}
		}
	}
	return found, files, nil
}

// searchNames finds every name under a path, if the tenant has a directory there.
func (r *Repository) searchNames(query agent.Query) (hits []agent.Hit, found bool, err error) {
	query.Hidden, query.NoIgnore, query.Links = true, true, true
	hits, err = r.Branch.SearchNames(query)
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.EACCES) {
		return nil, false, nil
	}
	return hits, err == nil, err
}

// readFiles records reads that count toward the quota.
func (r *Repository) readFiles(paths []string) error {
	for _, path := range paths {
		_, err := r.asGit().Stat(path)
		if err != nil && !errors.Is(err, syscall.ENOENT) && !errors.Is(err, syscall.ENOTDIR) {
			return err
		}
	}
	return nil
}

func (r *Repository) asGit() branch.FS {
	return branch.FS{Branch: r.Branch, Program: func() string { return "git" }}
}
