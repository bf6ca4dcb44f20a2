package branchtest

import (
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Submit lands a commit whose bodies are inline, or else returns its stale reads.
func (w *Workspace) Submit(commit *pb.Commit) []*pb.Stale {
	return w.apply(&branch.Effects{Fork: commit.Fork, Reads: commit.Reads, Mutations: commit.CloneVT().Mutations}, nil)
}
