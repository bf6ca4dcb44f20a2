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
	// Uses has those of Commits that other imports had brought already, with the import of each. This one relied on them.
	Uses map[string]used `json:"uses,omitempty"`
	// Repeat counts the notes of the same revision that this one replaced. A revert brings the one before back.
	Repeat int `json:"repeat,omitempty"`
	// Commits are the newest notedCommits that came with the revision. They stand in for it in a clone that lacks it.
	Commits []string `json:"commits,omitempty"`
	// Cut says that the revision came from a shallow clone, which could not list its older commits.
	Cut bool `json:"cut,omitempty"`
	// Roots are all the commits with no parent in the revision's history, if Commits is full and they are known and fewer.
	Roots []string `json:"roots,omitempty"`
	// Picked says that the workspace lacked the base, which Needs then names.
	Picked bool `json:"picked,omitempty"`
	// Judged says that the import had --base, and has asked whether it was a pick. Those of release 0.6 did not.
	Judged bool `json:"judged,omitempty"`
	// OldPicks says which of those were picks, by revision and Repeat, if this import was the first to ask.
	OldPicks map[string]bool `json:"old_picks,omitempty"`
	// Export is the newest export that the revision descends from.
	Export string `json:"export,omitempty"`
	// Local are the paths that the import wrote with the workspace's own content, where git stores another.
	// They are veiled, or in the notes of release 0.4 quoted.
	Local []string `json:"local,omitempty"`
	// Sent has the fingerprints of the files that the import sent, if a check may have written others.
	Sent []byte `json:"sent,omitempty"`
	// Tenant is set if some of Needs are known only to that tenant.
	Tenant string `json:"tenant,omitempty"`
	// Mirrored says that the revision was the tip of a mirror's branch.
	Mirrored bool `json:"mirrored,omitempty"`

	private bool
	version uint64 // of the import, as far as the gateway says
}

// used names one import of a revision.
type used struct {
	Revision string `json:"revision"`
	Repeat   int    `json:"repeat,omitempty"`
}

const notedCommits = 256

// listsAll reports whether Commits has every commit that the import brought.
func (n note) listsAll() bool { return len(n.Commits) < notedCommits && !n.Cut }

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
		entries, err := cluster.ListContext(ctx, space+access.GitImports, &at)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			key, _ := api.UnquotePath(entry.Key) // the gateway quoted it
			if revision, dir, n, isNote := parseNote(strings.TrimPrefix(key, space+access.GitImports), entry.Value); isNote {
				if all[dir] == nil {
					all[dir] = notes{}
				}
				n.private, n.version = space != "", entry.Version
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
// Notes may need each other, since an import with --base replaces its revision's note.
func (all notes) whole(unnoted string) map[string]bool {
	whole, neededBy := map[string]bool{}, map[string][]string{}
	for revision, n := range all {
		whole[revision] = true
		for _, need := range n.Needs {
			neededBy[need] = append(neededBy[need], revision)
		}
	}
	if delete(whole, ""); unnoted != "" {
		whole[unnoted] = true
	}
	var drop func(revision string)
	drop = func(revision string) {
		if !whole[revision] || revision == unnoted {
			return
		}
		delete(whole, revision)
		for _, later := range neededBy[revision] {
			drop(later)
		}
	}
	for revision, n := range all {
		if slices.ContainsFunc(n.Needs, func(need string) bool { return !whole[need] }) ||
			slices.ContainsFunc(slices.Collect(maps.Values(n.Uses)), all.isReverted) {
			drop(revision)
		}
	}
	return whole
}

func (all notes) isReverted(u used) bool {
	n, noted := all[u.Revision]
	return !noted || n.Repeat < u.Repeat
}
