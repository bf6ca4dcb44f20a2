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
	"github.com/branchyard/branchyard/client/internal/exported"
)

// ImportOptions configures ImportDir.
type ImportOptions struct {
	ID, Tenant, Message string
	// Prefix is the workspace directory that receives the folder's content. Empty means the root.
	Prefix string
	// Delete removes the files under Prefix that the folder lacks.
	Delete bool
	// Overwrite makes each path as the folder has it, though that undoes commits.
	Overwrite bool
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
	// Repeated says that the result is that of an earlier import with the id, and that this one changed nothing.
	Repeated bool
	// Outdated says that the conflicts are with commits made before the import began, so trying again cannot help.
	Outdated bool
	// Unrecorded says, of such conflicts, that nothing shows whether the folder or the workspace has changed at some.
	Unrecorded bool
	// Unnoted says why the import could not be added to the folder's record, if so.
	Unnoted string
}

// Skipped is something in a folder that an import leaves out.
type Skipped struct {
	Path   string `json:"path"`
	Reason string `json:"reason"`
}

// ImportDir lands a folder's files, permissions and symbolic links as one commit. It follows no link,
// and sends no file that the workspace already has. If other commits change any of its paths meanwhile,
// nothing lands, and the report's receipt names them all.
//
// It lands only what has been changed in the folder since this user last exported or imported it. A path that only
// commits have changed is skipped, and one that both have is a conflict. Any other folder, even a copy, can fill an empty
// directory, or add files that the history shows to be new. Every other difference is then a conflict.
func (c *Client) ImportDir(ctx context.Context, dir string, options ImportOptions) (*ImportReport, error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	ctx, release := context.WithCancel(ctx)
	defer release()
	options.Prefix = cleanDir(options.Prefix)
	local := &tree{root: root, options: options, left: map[string]bool{}, paths: map[string]bool{}}
	base, err := c.readBothSides(ctx, local)
	if err != nil {
		return nil, err
	}
	local.sent = make(map[string]exported.File, len(local.paths))
	plan, err := c.planFolder(ctx, local, base)
	if err != nil {
		return nil, err
	}
	used, err := c.isUsed(ctx, options.ID)
	if err != nil {
		return nil, err
	}
	result, err := c.importTree(ctx, plan)
	if err != nil {
		return nil, err
	}
	result.Unchanged += local.unchanged.Load()
	slices.SortFunc(local.skipped, func(a, b Skipped) int { return cmp.Compare(a.Path, b.Path) })
	report := &ImportReport{ImportResult: result, Skipped: local.skipped, Outdated: len(plan.conflicts) > 0, Unrecorded: plan.unrecorded}
	if result.Receipt.GetOutcome() == api.Committed {
		report.Repeated = used || report.Outdated || result.Receipt.Version <= base
		if err := plan.note(ctx, result.Receipt, report.Repeated); err != nil {
			report.Unnoted = err.Error()
		}
	}
	return report, nil
}

// isUsed reports whether a run has an id, even one that is still live.
func (c *Client) isUsed(ctx context.Context, id string) (bool, error) {
	if id == "" {
		return false, nil
	}
	_, err := unary(ctx, c, service.GetRun, &api.GetRunRequest{Id: id})
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrDenied) || errors.Is(err, ErrInvalid) { // the import is told what is wrong
		return false, nil
	}
	return err == nil, err
}

// sentConflicts is more than a receipt keeps.
const sentConflicts = 1000

// importTree sends the plan's changes, or else its conflicts, so that those get a receipt too.
func (c *Client) importTree(ctx context.Context, plan *folderPlan) (*api.ImportResult, error) {
	options, files := plan.local.options, plan.local.changes
	header := &api.ImportHeader{Id: options.ID, Tenant: options.Tenant, Message: options.Message, Base: &plan.base}
	var conflicts []string
	for _, name := range plan.conflicts {
		conflicts, files = append(conflicts, api.QuotePath(name)), func(func(File, error) bool) {}
	}
	header.Conflicts = conflicts[:min(len(conflicts), sentConflicts)]
	result, err := c.Import(ctx, header, files)
	if err == nil && result.Receipt.GetReason() == api.ReasonConflict {
		header.Conflicts = conflicts
		nameGivenConflicts(result.Receipt, header)
		err = c.nameEveryConflict(ctx, plan.local, result.Receipt)
	}
	return result, err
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
	files, err := c.fingerprintsAt(ctx, dir, head)
	return files, head, err
}

func (c *Client) fingerprintsAt(ctx context.Context, dir string, version uint64) (map[string]fingerprint, error) {
	files := map[string]fingerprint{}
	_, err := c.export(ctx, &api.ExportRequest{Path: api.QuotePath(dir), At: &version, EntriesOnly: true}, func(file *api.File) error {
		name, err := api.UnquotePath(file.Entry.GetPath())
		known := fingerprint{mode: file.Entry.GetMode(), version: file.Entry.GetVersion()}
		copy(known.hash[:], file.Entry.GetSha256())
		files[name] = known
		return err
	})
	if errors.Is(err, ErrNotFound) {
		err = nil
	}
	return files, err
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
