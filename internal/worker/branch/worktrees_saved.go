package branch

import (
	"path"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// RelinkWorkTrees gives each work tree of a saved branch its .git file again. Release 0.5 saved a work tree's files
// without it, so they would land. The repository still says where each one was.
func RelinkWorkTrees(saved *pb.SavedBranch) {
	byPath := map[string]*pb.SavedEntry{}
	for _, e := range saved.Entries {
		if base := baseName(e.Path); e.Dir || base == GitDir {
			byPath[e.Path] = e
		}
	}
	for _, note := range saved.Entries {
		gitDir := keys.Parent(note.Path)
		if note.File == nil || baseName(note.Path) != "gitdir" || keys.Parent(gitDir) != GitDir+"/worktrees" {
			continue
		}
		link := byPath[inWorkspace(gitDir, note.File.Own)]
		if link == nil || link.Changed || !byPath[keys.Parent(link.Path)].GetDir() { // one that the agent removed is changed
			continue
		}
		link.Changed, link.Linked, link.File = true, true, note.File.CloneVT()
		link.File.Own = []byte("gitdir: " + path.Join(confine.Workspace, gitDir) + "\n")
	}
}
