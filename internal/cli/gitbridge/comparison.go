package gitbridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/workspace/access"
)

// A Pairing is a workspace's directory, and the repository into which a mirror fetches a git host's branch.
type Pairing struct {
	Cluster *client.Client
	Dir     string
	Prefix  string
	// Tenant imports the host's commits. It defaults to the token's, whose check then holds for the operator too.
	Tenant string
	// NoHistory is as in ImportOptions.
	NoHistory bool
}

// A Comparison says what one version of the workspace has of a host's branch. It rests only on that branch and on
// the cluster, so any mirror comes to the same.
type Comparison struct {
	// Shared are the newest of the branch's commits that the workspace has.
	Shared []string
	// Dropped is a commit that a mirror has imported, and that the branch no longer has.
	Dropped string
	// Unrelated says that the directory holds some other repository.
	Unrelated bool
	Version   uint64

	i *importer
}

// Compare takes the tip of the host's branch, or "" if there is none. The comparison lasts until ctx ends.
func (p Pairing) Compare(ctx context.Context, tip string) (_ *Comparison, err error) {
	i := &importer{revision: tip, options: p.importing(tip)}
	if i.repo, err = open(ctx, p.Dir); err != nil {
		return nil, err
	}
	if i.workspace, err = connect(ctx, p.Cluster, p.Tenant, p.Prefix); err != nil {
		return nil, err
	}
	if i.objects, err = i.repo.openObjects(); err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, i.objects.stop)
	if i.ancestry, err = i.readAncestry(i.head); err != nil {
		return nil, err
	}
	c := &Comparison{i: i, Version: i.head}
	if c.Dropped, err = i.dropped(); err != nil || tip == "" {
		return c, err
	}
	heads, err := i.findHeads()
	if err == nil {
		c.Shared, err = i.repo.mergeBases(tip, heads)
	}
	for dir := range i.imported {
		c.Unrelated = c.Unrelated || len(c.Shared) == 0 && access.Within(dir, p.Prefix)
	}
	return c, err
}

// Admit names the tenant, and refuses one that cannot stand for the whole directory.
func (p Pairing) Admit(ctx context.Context) (Pairing, error) {
	caller, err := p.Cluster.Ping(ctx)
	if err != nil {
		return p, err
	}
	p.Tenant = cmp.Or(p.Tenant, caller.Tenant)
	tenants, err := p.Cluster.Tenants(ctx)
	if err != nil {
		return p, err
	}
	at := slices.IndexFunc(tenants, func(tenant *api.Tenant) bool { return tenant.Name == p.Tenant })
	if at < 0 || !caller.Operator && p.Tenant != caller.Tenant {
		return p, fmt.Errorf("%w: there is no tenant %q that this token may act as", client.ErrDenied, p.Tenant)
	}
	access.UnquoteSettings(tenants[at])
	if rules := (access.Rules{Tenant: tenants[at]}); !rules.CanRead(p.Prefix) || !rules.CanWrite(p.Prefix) {
		return p, fmt.Errorf("%w: the tenant %q may not read and write all of %q: name its directory with --prefix", client.ErrDenied, p.Tenant, "/"+p.Prefix)
	}
	return p, checkPrefix(p.Prefix)
}

func (p Pairing) importing(tip string) ImportOptions {
	return ImportOptions{
		ImportOptions: client.ImportOptions{Prefix: p.Prefix, Tenant: p.Tenant},
		Revision:      tip, MergeLines: true, NoHistory: p.NoHistory, mirrored: true,
	}
}

var errHasRevision = errors.New("the workspace has the revision already")

// Import merges the tip of the host's branch into the workspace. The report is nil if the workspace has it already.
// It is Outdated if the two sides conflict, and not if the import only lost to other commits.
func (p Pairing) Import(ctx context.Context, tip string) (*client.ImportReport, error) {
	report, err := Import(ctx, p.Cluster, p.Dir, p.importing(tip))
	if errors.Is(err, errHasRevision) {
		return nil, nil
	}
	return report, err
}

// HasTip reports whether the workspace has all of the host's branch.
func (c *Comparison) HasTip() bool {
	return c.i.revision == "" || slices.Contains(c.Shared, c.i.revision)
}

// Lacking returns the id and subject of the newest few commits that the workspace lacks.
func (c *Comparison) Lacking(limit int) ([]string, error) {
	listing, err := c.i.repo.feed(strings.Join(append([]string{c.i.revision}, c.Shared...), "\n^")+"\n",
		"rev-list", "--stdin", "--no-commit-header", "--abbrev=12", "--format=%h %s", fmt.Sprint("--max-count=", limit))
	return strings.Split(listing, "\n"), err
}
