package gitbridge

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/cli/backup"
	"github.com/branchyard/branchyard/internal/workspace/access"
)

// A workspace is a cluster as one caller sees it.
type workspace struct {
	*client.Client
	ctx    context.Context
	caller *api.Caller
	// rules are those of the token, or of the tenant that it acts as.
	rules access.Rules
	// tenants are those that the token may see.
	tenants []*api.Tenant
	head    uint64
	// prefix is the directory that is the top of the git repository, or "" for the root.
	prefix string
	// origins are the clusters whose backups it was restored from, and continued those whose archives.
	origins, continued func() ([]backup.Origin, error)
}

// connect takes the head, and holds it until ctx ends. The tenant is "" for the token's own.
func connect(ctx context.Context, cluster *client.Client, tenant, prefix string) (w *workspace, err error) {
	w = &workspace{Client: cluster, ctx: ctx, prefix: prefix}
	w.origins = sync.OnceValues(func() ([]backup.Origin, error) { return backup.Origins(ctx, cluster) })
	w.continued = sync.OnceValues(func() ([]backup.Origin, error) { return backup.Continued(ctx, cluster) })
	if w.caller, err = cluster.Ping(ctx); err != nil {
		return nil, err
	}
	if w.rules.Operator = w.caller.Operator && tenant == ""; tenant == "" {
		tenant = w.caller.Tenant
	}
	if w.tenants, err = cluster.Tenants(ctx); err != nil {
		return nil, err
	}
	w.rules.Tenant = &api.Tenant{Name: tenant}
	for _, known := range w.tenants {
		if access.UnquoteSettings(known); known.Name == tenant {
			w.rules.Tenant = known
		}
	}
	if w.head, err = cluster.Head(ctx); err == nil {
		cluster.HoldVersion(ctx, w.head)
	}
	return w, err
}

// laterHistory returns the value of historyTrailer, or "" if the cluster needs none.
func (w *workspace) laterHistory() (string, error) {
	origins, err := w.origins()
	continued, errContinued := w.continued()
	if !slices.ContainsFunc(slices.Concat(origins, continued), func(o backup.Origin) bool { return o.Cluster == w.caller.Cluster }) {
		return "", errors.Join(err, errContinued)
	}
	history, err := w.History(w.ctx)
	return history.GetId(), err
}

// list returns the files under a directory, by their paths from there.
func (w *workspace) list(at uint64, dir string) (map[string]*api.Entry, error) {
	files := map[string]*api.Entry{}
	_, err := w.Walk(w.ctx, &api.ExportRequest{Path: api.QuotePath(dir), At: &at, EntriesOnly: true}, func(path string, file *api.File) error {
		if name, inside := strings.CutPrefix(path, within(dir, "")); inside {
			files[name] = file.Entry
		}
		return nil
	})
	if errors.Is(err, client.ErrNotFound) {
		err = nil
	}
	return files, err
}

// loadAttributes reads the .gitattributes among the files that list returned.
func (w *workspace) loadAttributes(at uint64, dir string, files map[string]*api.Entry) (*attributes, error) {
	a := newAttributes(w.ctx)
	for name, file := range files {
		if isAttributes(name) {
			content, err := w.ReadFile(w.ctx, within(dir, name), &at)
			if err != nil {
				return nil, err
			}
			a.set(name, gitMode(file.Mode), content)
		}
	}
	return a, nil
}

// commit returns a version's commit, or nil if it is not kept.
func (w *workspace) commit(version uint64) (*api.Commit, error) {
	commits, err := w.Log(w.ctx, "", &version, 1)
	if len(commits) == 0 || commits[0].Version != version {
		return nil, err
	}
	return commits[0], err
}

func (w *workspace) read(path string, version uint64) (mode uint32, data []byte, err error) {
	_, err = w.Walk(w.ctx, &api.ExportRequest{Path: api.QuotePath(w.full(path)), At: &version, OneFile: true}, func(_ string, file *api.File) error {
		mode, data = file.Entry.Mode, file.Data
		return nil
	})
	return mode, data, err
}
