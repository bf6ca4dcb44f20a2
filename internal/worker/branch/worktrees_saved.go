package branch

import (
	"path"
	"strings"
	"syscall"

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
	if !saved.KeepsClones {
		markLostClones(saved, byPath)
	}
}

// markLostClones gives each clone in a new folder a .git file that leads nowhere. Of its repository, release 0.5 saved only
// the names that git had used. A clone writes packed references and a remote's, and a fetch FETCH_HEAD. A new project may
// pack its own, as when it deletes a branch. Release 0.6 did not say that it saved clones whole, so its new projects come here too.
func markLostClones(saved *pb.SavedBranch, byPath map[string]*pb.SavedEntry) {
	hasRemote := map[string]bool{}
	for _, used := range saved.Entries {
		if dir, _, found := strings.Cut(used.Path, "/"+GitDir+"/refs/remotes/"); found {
			hasRemote[dir] = true
		}
	}
	for _, used := range saved.Entries {
		dir, name, _ := strings.Cut(used.Path, "/"+GitDir+"/")
		isCopy := name == "packed-refs.new" && hasRemote[dir] || name == "FETCH_HEAD"
		link, top := byPath[dir+"/"+GitDir], byPath[dir]
		if !isCopy || !top.GetDir() || top.Base.GetKind() == pb.Entry_DIRECTORY {
			continue
		}
		if link != nil && !link.Changed { // one that the agent removed, or had kept, is changed
			link.Changed, link.Linked = true, true
			link.File = &pb.SavedFile{Mode: syscall.S_IFREG | 0o644, Own: []byte("gitdir: /not-in-the-snapshot\n")}
		}
	}
}
