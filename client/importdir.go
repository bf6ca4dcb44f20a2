package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	// Retrying, if set, is given the receipt of each try of ImportPlanned that lost to other commits, before the next begins.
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
// and sends no file that the workspace already has. If other commits change any of its paths meanwhile,
// nothing lands, and the report's receipt names them all.
func (c *Client) ImportDir(ctx context.Context, dir string, options ImportOptions) (*ImportReport, error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	ctx, release := context.WithCancel(ctx)
	defer release()
	local := &tree{root: root, options: options}
	base, err := c.readBothSides(ctx, local)
	if err != nil {
		return nil, err
	}
	result, err := c.Import(ctx, &api.ImportHeader{Id: options.ID, Tenant: options.Tenant, Message: options.Message, Base: &base}, local.changes)
	if err == nil && result.Receipt.GetReason() == api.ReasonConflict {
		err = c.nameEveryConflict(ctx, local, result.Receipt)
	}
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
	local.present, base, err = c.fingerprints(ctx, local.options.Prefix)
	return base, cmp.Or(group.Wait(), err)
}

// fingerprints lists the files under a directory at the head, which it returns too and holds until ctx ends.
func (c *Client) fingerprints(ctx context.Context, dir string) (map[string]fingerprint, uint64, error) {
	head, err := c.Head(ctx)
	if err != nil {
		return nil, 0, err
	}
	c.HoldVersion(ctx, head)
	files := map[string]fingerprint{}
	_, err = c.export(ctx, &api.ExportRequest{Path: api.QuotePath(dir), At: &head, EntriesOnly: true}, func(file *api.File) error {
		name, err := api.UnquotePath(file.Entry.GetPath())
		known := fingerprint{mode: file.Entry.GetMode(), version: file.Entry.GetVersion()}
		copy(known.hash[:], file.Entry.GetSha256())
		files[name] = known
		return err
	})
	if errors.Is(err, ErrNotFound) {
		err = nil
	}
	return files, head, err
}

// nameEveryConflict completes a receipt, which has only the first conflicts that the cluster came to.
func (c *Client) nameEveryConflict(ctx context.Context, local *tree, receipt *api.Receipt) error {
	now, _, err := c.fingerprints(ctx, local.options.Prefix)
	if err != nil {
		return fmt.Errorf("the import %s lost to another commit, and nothing landed: %w", receipt.Id, err)
	}
	named := receipt.Conflicts
	for _, name := range local.overtaken(now) {
		if path := api.QuotePath(name); !namesPath(named, path) {
			receipt.Conflicts = append(receipt.Conflicts, &api.Conflict{Path: path, Version: now[name].version, Attempt: 1})
		}
	}
	return nil
}

func namesPath(conflicts []*api.Conflict, quoted string) bool {
	return slices.ContainsFunc(conflicts, func(conflict *api.Conflict) bool { return conflict.Path == quoted })
}
