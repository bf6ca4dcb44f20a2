package gitbridge

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/workspace/access"
)

// lastMirrored is the newest revision that a mirror has imported into a directory, or found imported.
// The notes cannot say which that is: a revert takes one away, a revert of that makes it the newest,
// and a restore gives them new versions.
type lastMirrored struct {
	Revision string   `json:"revision"`
	Bases    []string `json:"bases,omitempty"`

	version uint64 // of the import
}

// readLastMirrored returns the zero value if no mirror has imported anything.
func (w *workspace) readLastMirrored() (last lastMirrored, err error) {
	key := access.GitMirrored + w.prefix
	entries, err := w.ListContext(w.ctx, key, &w.head)
	if len(entries) > 0 && entries[0].Key == api.QuotePath(key) && json.Unmarshal(entries[0].Value, &last) == nil {
		last.version = entries[0].Version
	}
	return last, err
}

// dropped returns the last revision that a mirror imported and that is not reverted, unless the branch has it, or one
// that a person has imported in its place.
func (i *importer) dropped() (last string, err error) {
	newest, err := i.readLastMirrored()
	if err != nil {
		return "", err
	}
	revisions, known := slices.Sorted(maps.Keys(i.notes)), slices.Concat(newest.Bases, []string{newest.Revision})
	for _, revision := range revisions {
		later := cmp.Or(cmp.Compare(slices.Index(known, revision), slices.Index(known, last)), cmp.Compare(i.notes[revision].version, i.notes[last].version))
		if (i.notes[revision].Mirrored || slices.Contains(known, revision)) && (last == "" || later > 0) {
			last = revision
		}
	}
	for _, revision := range revisions {
		n := i.notes[revision]
		if last != "" && (revision == last || slices.Contains(n.Bases, last) || !n.Mirrored && n.version > i.notes[last].version) {
			if has, err := i.repo.holds(i.revision, revision); has || err != nil {
				return "", err
			}
		}
	}
	return last, nil
}

// mirroredHeads returns the revisions that mirrors have imported since the export. They count even after a revert,
// which is the workspace's own change, and goes to the host like any other.
func (i *importer) mirroredHeads() ([]string, error) {
	last, err := i.readLastMirrored()
	if err != nil {
		return nil, err
	}
	var heads []string
	for revision, n := range i.notes {
		if n.Mirrored && n.version > i.exportVersion {
			heads = append(heads, revision)
		}
	}
	if _, noted := i.notes[last.Revision]; !noted && last.version > i.exportVersion {
		i.reverted, heads = notes{last.Revision: {Bases: last.Bases, Mirrored: true, version: last.version}}, append(heads, last.Revision)
	}
	if i.revision == i.export || slices.Contains(heads, i.revision) {
		return []string{i.revision}, nil
	}
	return i.repo.present(heads...)
}

// withoutMirroredBases sorts some commits, less those that a mirror's import of another one built on. So git is asked
// about one tip, however many pushes led to it.
func (all notes) withoutMirroredBases(commits []string) []string {
	kept := map[string]bool{}
	for _, commit := range commits {
		kept[commit] = true
	}
	for _, commit := range commits {
		if n := all[commit]; n.Mirrored {
			for _, base := range n.Bases {
				delete(kept, base)
			}
		}
	}
	return slices.Sorted(maps.Keys(kept))
}

// NoteTip records that the branch has had its tip, if that came by a person's import, so that a mirror will notice if it is dropped.
// The receipt is nil if there was nothing to record.
func (c *Comparison) NoteTip() (*api.Receipt, error) {
	i := c.i
	n, noted := i.notes[i.revision]
	if !noted || n.Mirrored || n.private {
		return nil, nil
	}
	if last, err := i.readLastMirrored(); last.Revision == i.revision || err != nil {
		return nil, err
	}
	key := api.QuotePath(access.GitMirrored + i.prefix)
	value, _ := json.Marshal(lastMirrored{Revision: i.revision, Bases: n.Bases}) // strings always encode
	// It names no tenant, so that the operator's needs no check.
	result, err := i.Import(i.ctx, &api.ImportHeader{
		Message: fmt.Sprintf("Note that the mirrored branch has commit %.12s", i.revision),
		Base:    &i.head, Context: []*api.ContextEntry{{Key: key, Value: value}}, ContextReads: []string{key},
	}, func(func(client.File, error) bool) {})
	return result.GetReceipt(), err
}
