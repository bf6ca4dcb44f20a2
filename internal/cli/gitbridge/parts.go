package gitbridge

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/access"
)

// Imports by a tenant that may write only some of the directory
//
// Its note is private, since others cannot let it vouch for a whole revision. But they must know of the commits that it
// brought, or they would miss a later commit that takes one back. So it also leaves a shared part for each of its
// prefixes that it changed. Only those who may write that path can write the part, and it counts only there.

const (
	// partKeys is followed by a revision, a slash and the path.
	partKeys = access.GitImports + "part-"
	// partMark begins the value, which no reader then takes for a note.
	partMark = "part "
)

// A part says that the workspace has some commits' changes under one path.
type part struct {
	// Dir is the directory that was imported into.
	Dir string `json:"dir"`
	// Commits and Cut are as in a note.
	Commits []string `json:"commits"`
	Cut     bool     `json:"cut,omitempty"`

	key, revision, path string
	version             uint64
}

func (w *workspace) readParts(at uint64) (parts []part, err error) {
	entries, err := w.ListContext(w.ctx, partKeys, &at)
	for _, entry := range entries {
		var p part
		if value, isPart := bytes.CutPrefix(entry.Value, []byte(partMark)); isPart && json.Unmarshal(value, &p) == nil && p.Dir == api.QuotePath(w.prefix) {
			p.key, _ = api.UnquotePath(entry.Key) // the gateway quoted it
			p.revision, p.path, _ = strings.Cut(strings.TrimPrefix(p.key, partKeys), "/")
			p.version = entry.Version
			parts = append(parts, p)
		}
	}
	return parts, err
}

// newParts returns the values of the parts that go with a private note, by their keys.
func (i *importer) newParts(n note, p *plan) map[string][]byte {
	value, _ := json.Marshal(part{Dir: api.QuotePath(i.prefix), Commits: n.Commits, Cut: !n.listsAll()}) // strings always encode
	changed, parts := slices.Collect(maps.Keys(p.after)), map[string][]byte{}
	for _, prefix := range slices.Concat(i.rules.Tenant.ReadPrefixes, i.rules.Tenant.WritePrefixes) {
		prefix = strings.Trim(prefix, "/")
		key := partKeys + i.revision + "/" + prefix
		if len(n.Commits) > 0 && i.rules.CanWriteContext(key) && slices.ContainsFunc(changed, func(path string) bool { return access.Within(i.full(path), prefix) }) {
			parts[key] = append([]byte(partMark), value...)
		}
	}
	return parts
}

// addParts merges into a base as much of a commit as tenants have brought.
func (i *importer) addParts(base tree, commit string) error {
	var paths []string
	for _, p := range i.parts {
		if !slices.Contains(p.Commits, commit) {
			continue
		} else if p.Cut {
			return inDoubt("a tenant has imported commit %.12s under %q, and may have imported older ones: name the revision's base with --base", commit, p.path)
		}
		paths = append(paths, p.path)
	}
	if len(paths) == 0 {
		return nil
	}
	parents, err := i.repo.parents(commit)
	if err != nil {
		return err
	}
	return i.addChanges(base, parents, commit, paths...)
}
