package gitbridge

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// Prefixes
//
// A directory can be a repository of its own. Its export shows nothing of the rest of the workspace: a version that
// changed nothing in it has no commit, and one that also changed something else has no message, author or run.

// full returns the workspace's path for one of the repository's.
func (w *workspace) full(path string) string { return within(w.prefix, path) }

// relative is the reverse of full.
func (w *workspace) relative(path string) (_ string, inside bool) {
	return strings.CutPrefix(path, w.full(""))
}

// prefixLine returns the trailer that names the prefix, if there is one.
func (w *workspace) prefixLine() string {
	if w.prefix == "" {
		return ""
	}
	return prefixTrailer + strconv.Quote(w.prefix) + "\n"
}

// connectToExport is connect, for a caller who must be able to read all of the prefix if there is one.
func connectToExport(ctx context.Context, cluster *client.Client, prefix string) (*workspace, error) {
	w, err := connect(ctx, cluster, "", prefix)
	if err != nil || prefix == "" {
		return w, err
	}
	if !w.rules.CanRead(prefix) {
		return nil, fmt.Errorf("%w: the tenant %q may not read all of %q", client.ErrDenied, w.rules.Tenant.Name, prefix)
	}
	return w, checkPrefix(prefix)
}

func checkPrefix(prefix string) error {
	if err := limits.CheckPath(prefix); prefix != "" && err != nil {
		return fmt.Errorf("%w: the prefix: %w", client.ErrInvalid, err)
	}
	return nil
}

// standsUntil finds where to go on from a commit whose version is no longer kept. If the prefix did not change in the
// versions that were freed, that is just before its next change.
func (v *verifier) standsUntil(id string, after uint64) (version uint64, stands bool, err error) {
	request := &api.LogRequest{Path: api.QuotePath(v.prefix), At: &v.head, After: after}
	for version = v.head; ; {
		page, err := v.LogList(v.ctx, request, 1000)
		if err != nil {
			return 0, false, err
		}
		if count := len(page.Commits); count > 0 {
			version = page.Commits[count-1].Version - 1
		}
		if request.At = &page.Next; page.Next == 0 {
			break
		}
	}
	if stands, err = v.sameFiles(&export{id: id, version: version}, true); isFreed(err) {
		return 0, false, nil
	}
	return version, stands, err
}

// unlessEmpty returns a commit, or "" if it has only the parent, which may be "", and that parent's files.
func (r repository) unlessEmpty(commit, parent string) (string, error) {
	if commit == "" {
		return "", nil
	}
	parents, parentsErr := r.run("rev-parse", commit+"^@")
	changed, err := r.run("diff-tree", "--root", "--no-commit-id", "--ignore-submodules=none", commit, "--")
	if err := errors.Join(parentsErr, err); err != nil || parents == parent && changed == "" {
		return "", err
	}
	return commit, nil
}
