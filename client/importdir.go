package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
)

// ImportOptions configures ImportDir.
type ImportOptions struct {
	ID, Tenant, Message string
	// Prefix is the workspace directory that receives the folder's content. Empty means the root.
	Prefix string
	// Delete removes the files under Prefix that the folder lacks.
	Delete bool
	// Ignored lists files and directories of the folder that git ignores. They are skipped.
	Ignored map[string]bool
	// Progress, if set, is told how many of the folder's files have been dealt with.
	Progress func(done, total int)
	// Retrying, if set, is given the receipt of each try that lost to other commits, before the next begins.
	// A folder's files then replace what those commits wrote.
	Retrying func(lost *api.Receipt)
}

// ImportReport says what ImportDir did.
type ImportReport struct {
	*api.ImportResult
	Skipped []Skipped
}

// Skipped is something in a folder that a workspace does not hold.
type Skipped struct {
	Path   string `json:"path"`
	Reason string `json:"reason"`
}

// ImportDir lands a folder's files, permissions and symbolic links as one commit. It follows no link,
// and sends no file that the workspace already has.
func (c *Client) ImportDir(ctx context.Context, dir string, options ImportOptions) (*ImportReport, error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	var local *tree
	result, err := c.ImportPlanned(ctx, options, func() (*api.ImportHeader, iter.Seq2[File, error], error) {
		local = &tree{root: root, options: options, present: map[string]fingerprint{}}
		base, err := c.readBothSides(ctx, local)
		return &api.ImportHeader{Id: options.ID, Tenant: options.Tenant, Message: options.Message, Base: &base}, local.changes, err
	})
	if err != nil {
		return nil, err
	}
	result.Unchanged += local.unchanged.Load()
	slices.SortFunc(local.skipped, func(a, b Skipped) int { return cmp.Compare(a.Path, b.Path) })
	return &ImportReport{result, local.skipped}, nil
}

// readBothSides lists a folder, and the workspace at the version that it returns.
func (c *Client) readBothSides(ctx context.Context, local *tree) (base uint64, err error) {
	var group errgroup.Group
	group.Go(local.scan)
	if base, err = c.Head(ctx); err == nil {
		_, err = c.export(ctx, &api.ExportRequest{Path: api.QuotePath(local.options.Prefix), At: &base, EntriesOnly: true}, local.remember)
	}
	if errors.Is(err, ErrNotFound) {
		err = nil
	}
	return base, cmp.Or(group.Wait(), err)
}
