package search

import (
	"slices"
	"strings"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/gitignore"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// ignoreNames are in rg's order: any verdict of a file with an earlier name outranks those of all later ones.
var ignoreNames = [...]string{".rgignore", ".ignore", ".gitignore"}

// RepositoryIgnores returns the file of ignore patterns that goes with a path, if that is a .git which the search must respect.
// A search has it under the .git's own path.
func (s *Search) RepositoryIgnores(path string) (file string, isRepository bool) {
	return path + "/info/exclude", baseName(path) == gitDir && s.ObeysFile(keys.Child(keys.Parent(path), ".gitignore"))
}

const gitDir = ".git"

func baseName(path string) string { return path[strings.LastIndexByte(path, '/')+1:] }

// ObeysFile reports whether a file at path would be one of the search's ignore files.
func (s *Search) ObeysFile(path string) bool {
	dir := keys.Parent(path)
	return !s.NoIgnore && slices.Contains(ignoreNames[:], baseName(path)) && s.rules.CanRead(path) && (access.Within(s.Path, dir) || s.enters(dir))
}

// ignoreFilesAbove returns the paths of the ignore files that would apply from outside the search's directory.
func (s *Search) ignoreFilesAbove() (paths []string) {
	for dir := s.Path; dir != ""; {
		dir = keys.Parent(dir)
		for _, name := range ignoreNames {
			if path := keys.Child(dir, name); s.ObeysFile(path) {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

// A filter leaves out hidden and ignored paths.
type filter struct {
	*Search
	files map[string]gitignore.Rules // by path
	dirs  map[string]*filteredDir
}

type filteredDir struct {
	left bool
	// For each of ignoreNames, the files that apply inside it, deepest first.
	applying [len(ignoreNames)][]ignoreFile
}

type ignoreFile struct {
	dir   string
	rules gitignore.Rules
}

func newFilter(s *Search) filter {
	return filter{s, map[string]gitignore.Rules{}, map[string]*filteredDir{}}
}

func (f filter) setFile(path string, content []byte) {
	f.files[path] = gitignore.Parse(content)
	clear(f.dirs)
}

func (f filter) dir(path string) *filteredDir {
	d := f.dirs[path]
	if d != nil {
		return d
	}
	d = &filteredDir{}
	if path != "" {
		d.applying = f.dir(keys.Parent(path)).applying
		d.left = len(path) > len(f.Path) && f.leavesOut(path, agent.HitDirectory)
	}
	if rules, isRepository := f.files[keys.Child(path, gitDir)]; isRepository { // no .gitignore reaches into another repository
		d.applying[len(ignoreNames)-1] = []ignoreFile{{path, rules}}
	}
	for i, name := range ignoreNames {
		if rules := f.files[keys.Child(path, name)]; len(rules) > 0 {
			d.applying[i] = append([]ignoreFile{{path, rules}}, d.applying[i]...)
		}
	}
	f.dirs[path] = d
	return d
}

// leavesOut takes a path that the search reaches.
func (f filter) leavesOut(path string, kind agent.HitKind) bool {
	if f.NoIgnore && f.Hidden || path == f.Path {
		return false
	}
	parent, isDir := f.dir(keys.Parent(path)), kind == agent.HitDirectory
	if parent.left {
		return true
	}
	verdict := parent.judge(path, isDir)
	hidden := baseName(path)[0] == '.' && !f.Hidden && (isDir || !f.HiddenFiles)
	return (verdict == gitignore.Excluded || hidden && verdict != gitignore.Included) && f.globbed(path, isDir) != selected
}

func (d *filteredDir) judge(path string, isDir bool) gitignore.Verdict {
	for _, files := range d.applying {
		for _, file := range files {
			if verdict := file.rules.Judge(strings.TrimPrefix(path[len(file.dir):], "/"), isDir); verdict != gitignore.Unmatched {
				return verdict
			}
		}
	}
	return gitignore.Unmatched
}
