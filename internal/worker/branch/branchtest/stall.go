package branchtest

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A Stall is a workspace whose stores are slow to answer one read.
type Stall struct {
	*Workspace
	// Begun is closed once the read has been made. It is answered once the test closes Resume.
	Begun, Resume chan struct{}

	verb, path string
	used       atomic.Bool
}

// Stall holds up the first "lookup" or "list" of a path.
func (w *Workspace) Stall(verb, path string) *Stall {
	return &Stall{Workspace: w, Begun: make(chan struct{}), Resume: make(chan struct{}), verb: verb, path: path}
}

// At implements branch.World.
func (s *Stall) At(version uint64) branch.Snapshot { return stalling{s.Workspace.At(version), s} }

func (s *Stall) wait(ctx context.Context, verb string, paths ...string) {
	if verb != s.verb || !slices.Contains(paths, s.path) || s.used.Swap(true) {
		return
	}
	close(s.Begun)
	select {
	case <-s.Resume:
	case <-ctx.Done():
	}
}

type stalling struct {
	branch.Snapshot
	stall *Stall
}

func (s stalling) Lookup(ctx context.Context, paths []string, content bool) ([]*pb.Entry, error) {
	s.stall.wait(ctx, "lookup", paths...)
	return s.Snapshot.Lookup(ctx, paths, content)
}

func (s stalling) List(ctx context.Context, dir string, content bool) ([]*pb.Entry, error) {
	s.stall.wait(ctx, "list", dir)
	return s.Snapshot.List(ctx, dir, content)
}
