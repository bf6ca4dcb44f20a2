package branch

import (
	"path"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// GitDirAt returns the workspace's name for what a line of git's leads to from a folder of the sandbox,
// or "" unless that is in some .git.
func GitDirAt(folder string, line []byte) string {
	if !path.IsAbs(string(line)) {
		line = []byte(folder + "/" + string(line))
	}
	return inWorkspace("", line)
}

// OwnGitFiles returns the files that a branch has written in the workspace's repository.
func OwnGitFiles(b *Branch) (paths []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, e := range b.entries {
		if e.changed && e.file != nil && strings.HasPrefix(e.path, GitDir+"/") {
			paths = append(paths, e.path)
		}
	}
	return paths
}

// ChangesData reports whether a branch has changed a context key or a counter, or sent a message.
func ChangesData(b *Branch) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(b.data.mutations, func(m *pb.Mutation) bool { return m.Key != "" && m.Op != pb.Mutation_RECEIVE })
}
