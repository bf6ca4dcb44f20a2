package branch

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/gitignore"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// Ignored describes the new files that are scratch.
type Ignored struct {
	Files int
	// Names is sorted. A directory that is ignored whole stands for the files under it, and ends in a slash.
	Names []string
}

// checkTrackable refuses to move a file from the workspace into .git, where it could neither land nor be dropped.
func checkTrackable(source, target *entry) error {
	if source.file != nil && source.file.isSpecial() && (target.wasFile() || target.isFile() && target.isTracked()) {
		return errSpecialOverFile
	}
	if source.isTracked() && gitignore.InGitDir(target.path) && !gitignore.InGitDir(source.path) {
		return withErrno(fmt.Errorf("%q is in the workspace, and would be lost under .git", source.path), syscall.EPERM)
	}
	return nil
}

// findScratch returns the new files that git ignores or leaves to another repository, and records the reads of the
// .gitignore files that say so.
func (b *Branch) findScratch() (scratch map[*entry]bool, ignored Ignored, err error) {
	defer b.liftQuota()()
	var trees *workTrees
	ignored = Ignored{b.leftOut.Files, slices.Clone(b.leftOut.Names)}
	for _, e := range b.entries {
		partial := access.IsPartial(e.path) && !e.wasFile() // even if git's index has it
		isCopy, err := b.isCopy(e)
		if err != nil {
			return nil, Ignored{}, err
		}
		if e.file == nil || e.isTracked() && !e.isDisplaced() && !isCopy && !e.file.isSpecial() && !partial {
			continue
		}
		if b.ctx.Err() != nil {
			return nil, Ignored{}, errOver
		}
		if trees == nil {
			if trees, err = findWorkTrees(b); err != nil {
				return nil, Ignored{}, err
			}
			scratch = map[*entry]bool{}
		}
		if b.inOwnGitDir(e.path) {
			scratch[e] = true
			ignored.Files--
			continue
		}
		name, err := trees.scratchName(e)
		if err != nil {
			return nil, Ignored{}, err
		}
		if name == "" && (e.file.isSpecial() || partial) {
			name = e.path
		}
		if name != "" {
			scratch[e] = true
			ignored.Names = append(ignored.Names, name)
		}
	}
	slices.Sort(ignored.Names)
	return scratch, Ignored{ignored.Files + len(scratch), slices.Compact(ignored.Names)}, nil
}

// isCopy reports whether a file was moved from a path that has its committed bytes again, so that nothing is lost without it.
func (b *Branch) isCopy(e *entry) (bool, error) {
	if e.file == nil || !e.tracked {
		return false, nil
	}
	home := e.home()
	if home == nil || home == e || home.file == nil || !home.wasFile() {
		return false, nil
	}
	return b.sameContent(home.file, b.originOf(home))
}

// ignoredName is Matcher.Ignores for a file that is not tracked. Many programs rewrite a file by making it anew. So if
// the workspace had one in spite of .gitignore, it has the next at the path to which that was moved.
// A displaced file is a backup, unless it was ignored in the same way before: by its own name, or by as high a folder.
func ignoredName(matcher *gitignore.Matcher, e *entry) (string, error) {
	name, err := matcher.Ignores(e.path)
	if home := e.home(); name != "" && home != nil {
		former, err := matcher.Ignores(home.path)
		if former != "" && (!e.isDisplaced() || height(former, home.path) == height(name, e.path)) || err != nil {
			return "", err
		}
	}
	return name, err
}

// height returns how far above a path its ignored name is.
func height(name, path string) int {
	return strings.Count(path, "/") - strings.Count(strings.TrimSuffix(name, "/"), "/")
}

// SetIndexed says which files git's index has besides the committed ones. They are not scratch while it does.
func (b *Branch) SetIndexed(paths []string) error {
	indexed := setOf(paths)
	return b.do(nil, "list the changes in", ".", func() error {
		for _, e := range b.entries {
			e.indexed = indexed[e.path] && !gitignore.InGitDir(e.path)
		}
		return nil
	})
}

// Track has a file that the branch has just written land, whatever .gitignore says.
func (b *Branch) Track(path string) error {
	return b.do(nil, "write", path, func() error {
		e := b.entryAt(path)
		if gitignore.InGitDir(path) && !e.wasFile() {
			return withErrno(errors.New("a workspace holds nothing under .git"), syscall.EINVAL)
		}
		e.track()
		return nil
	})
}

func (b *Branch) readIgnoreFile(path string) ([]byte, error) {
	defer b.stillOwing(path)()
	// Its read is excused if the rule says so, like that of any file which git would open in the mount.
	e, err := b.resolve(path, excusable)
	if err != nil || !e.isFile() {
		return nil, err
	}
	return b.ignoreText(e)
}

func (b *Branch) ignoreText(e *entry) ([]byte, error) {
	if b.fileOf(e).isLink() {
		return nil, nil
	}
	if err := limits.Check(fmt.Sprintf("the size of %q", e.path), e.file.size(), gitignore.MaxFileSize); err != nil {
		return nil, withErrno(err, syscall.EFBIG)
	}
	return b.content(e)
}
