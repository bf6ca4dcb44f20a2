package gitbridge

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/limits"
)

const submoduleMode = 0o160000

// ImportOptions says which difference to import.
type ImportOptions struct {
	client.ImportOptions
	// Revision defaults to HEAD.
	Revision string
	// Base is the revision that the workspace already has. It defaults to the last one imported or exported.
	Base string
}

// A change is one line of git's raw diff. A mode of 0 means no file.
type change struct {
	path             string
	oldMode, newMode uint32
	oldID, newID     string
}

// Import commits the difference between two revisions. A file that both the difference and the workspace
// have changed is a conflict, which the receipt names, and then nothing is imported.
func Import(ctx context.Context, cluster *client.Client, dir string, options ImportOptions) (*client.ImportReport, error) {
	repo := repository{ctx, dir}
	revision, err := repo.mustResolve(cmp.Or(options.Revision, "HEAD"))
	if err != nil {
		return nil, err
	}
	caller, err := cluster.Ping(ctx)
	if err != nil {
		return nil, err
	}
	tenant := cmp.Or(options.Tenant, caller.Tenant, api.DefaultTenant)
	marker := path.Join("private", tenant, "git-import", options.Prefix)
	base, err := findBase(repo, cluster, marker, revision, options)
	if err != nil {
		return nil, err
	}
	changes, skipped, err := repo.changes(base, revision)
	if err != nil {
		return nil, err
	}
	if options.Message == "" {
		if options.Message, err = repo.run("log", "-1", "--format=%s", revision); err != nil {
			return nil, err
		}
	}
	header := &api.ImportHeader{Id: options.ID, Tenant: options.Tenant, Message: strings.ToValidUTF8(options.Message, "?") + "\n\n" + gitTrailer + revision}
	result, err := cluster.Import(ctx, header, func(yield func(client.File, error) bool) {
		if err := repo.send(changes, options.ImportOptions, yield); err != nil {
			yield(client.File{}, err)
		}
	})
	if err != nil || result.Receipt.GetOutcome() != api.Committed {
		return &client.ImportReport{ImportResult: result}, err
	}
	// If this is lost, importing the same revision again finds every file unchanged, and records it.
	noted, err := cluster.Run(ctx, &api.RunSpec{Tenant: options.Tenant, Message: "Note the imported revision", Effects: []*api.Effect{
		{Kind: api.Effect_KIND_CONTEXT_PUT, Key: api.QuotePath(marker), Value: []byte(revision)},
	}})
	if err == nil && noted.Receipt.Outcome != api.Committed {
		err = errors.New(noted.Receipt.Detail)
	}
	if err != nil {
		return nil, fmt.Errorf("imported as version %d, but could not note the revision; import it again: %w", result.Receipt.Version, err)
	}
	return &client.ImportReport{ImportResult: result, Skipped: skipped}, nil
}

// findBase returns the newest revision whose content has passed between the two, or "" for none.
func findBase(repo repository, cluster *client.Client, marker, revision string, options ImportOptions) (string, error) {
	if options.Base != "" {
		return repo.mustResolve(options.Base)
	}
	noted, err := cluster.Context(repo.ctx, marker, nil)
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return "", err
	}
	var imported, exported string
	if len(noted) > 0 {
		if imported, err = repo.resolve(string(noted)); err != nil {
			return "", err
		}
	}
	if options.Prefix == "" {
		if exported, err = repo.run("log", "-1", "--topo-order", "--format=%H", "--grep=^"+hashTrailer, revision); err != nil {
			return "", err
		}
	}
	if exported != "" {
		if _, err := exportedVersion(repo, cluster, exported); errors.Is(err, errForeign) {
			exported = ""
		} else if err != nil {
			return "", err
		}
	}
	switch {
	case imported == "":
		return exported, nil
	case exported != "" && (!repo.isAncestor(exported, imported) || !repo.isAncestor(imported, revision)):
		return exported, nil
	}
	return imported, nil
}

// changes lists deletions first, as an import needs them.
func (r repository) changes(base, revision string) (changes []change, skipped []client.Skipped, err error) {
	if base == "" {
		if base, err = r.run("hash-object", "-t", "tree", "--stdin"); err != nil {
			return nil, nil, err
		}
	}
	raw, err := r.run("diff-tree", "-r", "-z", "--no-renames", "--raw", "--no-abbrev", base, revision)
	if err != nil {
		return nil, nil, err
	}
	for fields := strings.Split(raw, "\x00"); len(fields) >= 2; fields = fields[2:] {
		head := strings.Fields(strings.TrimPrefix(fields[0], ":"))
		if head[1] == strconv.FormatUint(submoduleMode, 8) {
			skipped = append(skipped, client.Skipped{Path: api.QuotePath(fields[1]), Reason: "a submodule; import it with --prefix"})
		}
		if c := (change{fields[1], workspaceMode(head[0]), workspaceMode(head[1]), head[2], head[3]}); c.oldMode|c.newMode != 0 {
			changes = append(changes, c)
		}
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(min(a.newMode, 1), min(b.newMode, 1)) })
	return changes, skipped, nil
}

func workspaceMode(octal string) uint32 {
	switch mode, _ := strconv.ParseUint(octal, 8, 32); mode { // git wrote it
	case submoduleMode:
		return 0
	case syscall.S_IFLNK:
		return syscall.S_IFLNK | 0o777
	default:
		return uint32(mode)
	}
}

func (r repository) send(changes []change, options client.ImportOptions, yield func(client.File, error) bool) error {
	var ids []string
	for _, c := range changes {
		if c.oldMode != 0 {
			ids = append(ids, c.oldID)
		}
		if c.newMode != 0 {
			ids = append(ids, c.newID)
		}
	}
	blobs, err := r.readBlobs(ids)
	if err != nil {
		return err
	}
	defer blobs.stop()
	for done, c := range changes {
		// Not path.Join, which would let a ".." in a crafted tree leave the prefix.
		file := client.File{Path: strings.TrimPrefix(options.Prefix+"/"+c.path, "/"), Mode: c.newMode, Delete: c.newMode == 0, ExpectSHA256: []byte{}}
		if c.oldMode != 0 {
			old, err := blobs.next(limits.FileSize)
			if err != nil {
				return fmt.Errorf("%q: %w", c.path, err)
			}
			sum := sha256.Sum256(old)
			file.ExpectSHA256 = sum[:]
		}
		if !file.Delete {
			if file.Data, err = blobs.next(limits.FileSize); err != nil {
				return fmt.Errorf("%q: %w", c.path, err)
			}
		}
		if options.Progress != nil {
			options.Progress(done, len(changes))
		}
		if !yield(file, nil) {
			break
		}
	}
	return nil
}
