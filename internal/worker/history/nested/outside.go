package nested

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/base/lazy"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/history/gitcall"
	"github.com/branchyard/branchyard/internal/worker/history/gitrepo"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
	"github.com/branchyard/branchyard/internal/workspace/gitignore"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// Work trees and clones of the workspace, in /tmp, /dev/shm and $HOME
//
// Agents both work and experiment there. So what is only there counts as the run's work if the run changes no file,
// or if it was committed there and the run changes none of those files. A run that reports in data, as a reviewer does,
// may leave new files there, such as its tests' logs. See journal/nested-work-trees.md.

// heldBytes is how much content of such edits outlasts the sandbox. The others keep their names and sizes.
const heldBytes = 8 << 20

var localRemote = lazy.Regexp(`(?m)^\s*url = (?:file://)?(/.*)$`)

// Outside returns the edits that are only in the temporary folders under a sandbox's root. They outlast the sandbox.
// Unless git has made a work tree or a clone, it looks at nothing.
func Outside(ctx context.Context, b *branch.Branch, trunk *gitrepo.Repository, sandboxRoot string) ([]Edit, error) {
	_, _, hasLinked := b.OwnFile(branch.GitDir + "/worktrees")
	if _, _, hasCloned := b.OwnFile(gitcall.Cloned); !hasLinked && !hasCloned {
		return nil, nil
	}
	ctx, release := context.WithCancel(ctx)
	defer release()
	temporary, err := openFolders(sandboxRoot)
	if err != nil {
		return nil, err
	}
	defer temporary.close()
	r := newReader(ctx, b, trunk)
	r.temporary = temporary
	var trees []*branch.NestedTree
	for _, top := range scratchFolders {
		r.walk(top, func(name string, entry fs.DirEntry) (enter bool) {
			if entry.Name() == branch.GitDir {
				trees = append(trees, r.treeOutside(path.Dir(name), entry.IsDir())...)
			}
			return entry.Name() != branch.GitDir
		})
	}
	edits, err := r.judgeAll(trees)
	room := int64(heldBytes)
	for i := range edits {
		edits[i].before, edits[i].after = edits[i].before.held(&room), edits[i].after.held(&room)
	}
	return edits, err
}

// Unfinished returns those of the edits from Outside that are work and no experiment, given the sorted files that land
// and whether the run changes data.
func Unfinished(edits []Edit, changed []string, changesData bool) []Edit {
	committed, redone, rewritten := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, edit := range edits {
		_, isChanged := slices.BinarySearch(changed, edit.meant)
		committed[edit.Tree], redone[edit.Tree] = committed[edit.Tree] || edit.committed, redone[edit.Tree] || isChanged
		rewritten[edit.Tree] = rewritten[edit.Tree] || edit.before.Mode != 0
	}
	return slices.DeleteFunc(slices.Clone(edits), func(edit Edit) bool {
		if len(changed) > 0 {
			return !committed[edit.Tree] || redone[edit.Tree]
		}
		return changesData && !committed[edit.Tree] && !rewritten[edit.Tree]
	})
}

// held returns a side that needs no file or repository, and takes its content out of room if it fits.
func (s side) held(room *int64) side {
	size, content := s.size(), []byte(nil)
	if s.omitted = size > *room; !s.omitted {
		content, *room = s.content(), *room-size
	}
	s.own, s.in = io.NewSectionReader(bytes.NewReader(content), 0, size), nil
	return s
}

func (r *reader) walk(dir string, visit func(name string, entry fs.DirEntry) (enter bool)) {
	for _, entry := range r.temporary.list(dir) {
		if name := dir + "/" + entry.Name(); r.step(1+len(name)) && visit(name, entry) && entry.IsDir() {
			r.walk(name, visit)
		}
	}
}

// treeOutside returns the tree in a folder that has a .git, if it is a copy of the workspace and not of another project.
func (r *reader) treeOutside(dir string, isClone bool) []*branch.NestedTree {
	dotGit := dir + "/" + branch.GitDir
	tree := &branch.NestedTree{Dir: dir, GitDir: dotGit, CommonDir: dotGit}
	if isClone {
		if !slices.ContainsFunc(localRemote().FindAllSubmatch(r.file(dotGit+"/config"), -1), func(remote [][]byte) bool {
			return strings.TrimSuffix(path.Clean(string(remote[1])), "/"+branch.GitDir) == confine.Workspace
		}) {
			return nil
		}
		r.walk(dotGit, func(name string, entry fs.DirEntry) bool {
			if !entry.IsDir() {
				tree.GitFiles = append(tree.GitFiles, name)
			}
			return true
		})
	} else {
		target, _ := bytes.CutPrefix(r.file(dotGit), []byte("gitdir: "))
		tree.GitDir, tree.CommonDir = branch.GitDirAt(dir, target), branch.GitDir
		if keys.Parent(tree.GitDir) != branch.GitDir+"/worktrees" {
			return nil
		}
		tree.GitFiles = branch.OwnGitFiles(r.branch)
		r.step(len(tree.GitFiles))
	}
	read := func(name string) ([]byte, error) { return r.file(dir + "/" + name), nil }
	rules := gitignore.New(read, gitignore.Parse(r.file(gitcall.GlobalIgnores)), gitignore.Parse(r.file(tree.CommonDir+"/info/exclude")))
	r.walk(dir, func(name string, entry fs.DirEntry) bool {
		ignores := rules.Ignores
		if entry.IsDir() {
			ignores = rules.IgnoresDir
		}
		if ignored, _ := ignores(name[len(dir)+1:]); ignored != "" || entry.Name() == branch.GitDir {
			return false
		} else if !entry.IsDir() {
			tree.Files = append(tree.Files, name[len(dir)+1:])
		}
		return entry.IsDir() && !r.hasRepository(name)
	})
	return []*branch.NestedTree{tree}
}

func (r *reader) hasRepository(dir string) bool {
	link, _ := r.temporary.file(dir + "/" + branch.GitDir)
	head, _ := r.temporary.file(dir + "/" + branch.GitDir + "/HEAD")
	return link != 0 || head != 0
}
