package gitbridge

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/workspace/access"
)

// A note says that the workspace has a revision. Each import adds its own context key, in its own commit,
// so reverting any import takes away exactly that note, and a backup carries them all.
type note struct {
	// Bases are the merge bases: the import brought what differs from them.
	Bases []string `json:"bases,omitempty"`
	// Needs are the notes that vouched for the bases. If one is gone, the workspace has only this import's part of the revision.
	Needs []string `json:"needs,omitempty"`
	// Commits are the newest notedCommits that came with the revision. They stand in for it in a clone that lacks it.
	Commits []string `json:"commits,omitempty"`
	// Export is the newest export that the revision descends from.
	Export string `json:"export,omitempty"`
	// Local are the paths that the import wrote with the workspace's own content, where git stores another.
	Local []string `json:"local,omitempty"`
	// Tenant is set if some of Needs are known only to that tenant.
	Tenant string `json:"tenant,omitempty"`

	private bool
}

const notedCommits = 256

// notes are those about one directory, by revision.
type notes map[string]note

// noteKey names a revision's note. The space is "" for the shared ones, or a tenant's private prefix.
func noteKey(space, revision, dir string) string {
	return space + access.GitImports + revision + "/" + dir
}

// parseNote reads a context entry, with its key cut after access.GitImports.
func parseNote(key string, value []byte) (revision, dir string, n note, isNote bool) {
	revision, dir, isNote = strings.Cut(key, "/")
	isNote = isNote && bytes.HasPrefix(value, []byte("{")) && json.Unmarshal(value, &n) == nil
	return revision, dir, n, isNote
}

// readNotes returns the notes about each directory.
func readNotes(ctx context.Context, cluster *client.Client, at uint64, spaces ...string) (map[string]notes, error) {
	all := map[string]notes{}
	for _, space := range spaces {
		values, err := listContext(ctx, cluster, at, space+access.GitImports)
		if err != nil {
			return nil, err
		}
		for key, value := range values {
			if revision, dir, n, isNote := parseNote(key, []byte(value)); isNote {
				if all[dir] == nil {
					all[dir] = notes{}
				}
				n.private = space != ""
				all[dir][revision] = n
			}
		}
	}
	return all, nil
}

// listContext returns the values of the keys with a prefix, by what follows it.
func listContext(ctx context.Context, cluster *client.Client, at uint64, prefix string) (map[string]string, error) {
	entries, err := cluster.ListContext(ctx, prefix, &at)
	values := map[string]string{}
	for _, entry := range entries {
		key, _ := api.UnquotePath(entry.Key) // the gateway quoted it
		values[strings.TrimPrefix(key, prefix)] = string(entry.Value)
	}
	return values, err
}

// readSubmodules returns the commit of each submodule under a directory, by its path from there.
func readSubmodules(ctx context.Context, cluster *client.Client, at uint64, dir string) (map[string]string, error) {
	return listContext(ctx, cluster, at, access.GitSubmodules+within(dir, ""))
}

// within is not path.Join, which would let a ".." in a crafted tree leave the directory.
func within(dir, name string) string {
	if dir == "" {
		return name
	}
	return dir + "/" + name
}

// whole returns the revisions that the workspace has with all their history. Unnoted is one more of them, or "".
func (all notes) whole(unnoted string) map[string]bool {
	known := map[string]bool{unnoted: unnoted != ""}
	var check func(revision string) bool
	check = func(revision string) bool {
		if whole, seen := known[revision]; seen {
			return whole
		}
		n, noted := all[revision]
		known[revision] = false // until its needs are known, in case they lead back to it
		known[revision] = noted && !slices.ContainsFunc(n.Needs, func(need string) bool { return !check(need) })
		return known[revision]
	}
	for revision := range all {
		check(revision)
	}
	maps.DeleteFunc(known, func(_ string, whole bool) bool { return !whole })
	return known
}
