package branchtest

import (
	"maps"
	"slices"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// SetPolicy commits a new merge policy, which makes the reads of the old one stale.
func (w *Workspace) SetPolicy(text string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	version := uint64(len(w.versions))
	w.settings = branch.NewSettings(&pb.Config{Policy: text, PolicyVersion: version, Tenants: slices.Collect(maps.Values(w.settings.Tenants))})
	w.changedAt[keys.Policy()], w.versions = version, append(w.versions, w.versions[version-1])
}
