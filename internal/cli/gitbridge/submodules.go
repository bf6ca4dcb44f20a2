package gitbridge

import "github.com/branchyard/branchyard/internal/workspace/keys"

// submodules are those of an exported tree. They outrank the workspace's files.
type submodules struct {
	commits map[string]string
	dirs    map[string]bool // above them
}

func newSubmodules(commits map[string]string) submodules {
	s := submodules{map[string]string{}, map[string]bool{}}
	for path, commit := range commits {
		s.add(path, commit)
	}
	return s
}

func (s submodules) add(path, commit string) {
	s.commits[path] = commit
	for dir := keys.Parent(path); dir != ""; dir = keys.Parent(dir) {
		s.dirs[dir] = true
	}
}

// cover reports whether path is a submodule, or lies in one.
func (s submodules) cover(path string) bool {
	for ; path != "" && len(s.commits) > 0; path = keys.Parent(path) {
		if s.commits[path] != "" {
			return true
		}
	}
	return false
}

// inTheWayOf reports whether a file at path would take a submodule's place.
func (s submodules) inTheWayOf(path string) bool { return s.dirs[path] || s.cover(path) }
