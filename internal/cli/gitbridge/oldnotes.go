package gitbridge

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/access"
)

// Notes of release 0.6 and earlier
//
// Those left no parts, and did not say that an import had been a pick. Both are worked out when the notes are read.
// A verdict takes a listing of the workspace, so the import that reaches one stores it in its own note.

// addOldParts gives a part to each private note that has none. Only the operator may read others' notes.
func (i *importer) addOldParts() error {
	if !i.caller.Operator {
		return nil
	}
	tenants := slices.DeleteFunc(slices.Clone(i.tenants), func(tenant *api.Tenant) bool {
		rules := access.Rules{Tenant: tenant}
		return tenant.Name == i.rules.Tenant.Name || rules.CanWriteContext(noteKey("", i.revision, i.prefix)) ||
			!rules.CanWrite(i.prefix) && !slices.ContainsFunc(tenant.WritePrefixes, func(prefix string) bool { return access.Within(strings.Trim(prefix, "/"), i.prefix) })
	})
	const atOnce = 16
	var reads errgroup.Group
	reads.SetLimit(atOnce)
	private := make([]map[string]notes, len(tenants))
	for n, tenant := range tenants {
		reads.Go(func() (err error) {
			private[n], err = readNotes(i.ctx, i.Client, i.head, privateSpaceOf(tenant.Name))
			return err
		})
	}
	err := reads.Wait()
	hasParts := map[string]bool{}
	for _, p := range i.parts {
		hasParts[p.revision] = true
	}
	for n, tenant := range tenants {
		for revision, old := range private[n][i.prefix] {
			if hasParts[revision] {
				continue
			}
			paths := tenant.WritePrefixes
			if len(paths) == 0 {
				paths = tenant.ReadPrefixes
			}
			for _, path := range paths {
				i.parts = append(i.parts, part{
					Commits: old.Commits, Cut: !old.listsAll(),
					key: noteKey(privateSpaceOf(tenant.Name), revision, i.prefix), revision: revision, path: strings.Trim(path, "/"), version: old.version,
				})
			}
		}
	}
	return err
}

// markOldPicks judges each import with a --base that nothing vouches for, by the workspace as it then was.
func (i *importer) markOldPicks() error {
	revisions := slices.DeleteFunc(slices.Collect(maps.Keys(i.notes)), func(revision string) bool {
		n := i.notes[revision]
		return n.Judged || n.Picked || n.Export != "" || len(n.Bases) != 1 || len(n.Needs) > 0 || n.version == 0
	})
	slices.SortFunc(revisions, func(a, b string) int { return cmp.Compare(i.notes[a].version, i.notes[b].version) })
	verdicts := map[string]bool{}
	for _, n := range i.notes {
		maps.Copy(verdicts, n.OldPicks)
	}
	i.oldPicks = map[string]bool{}
	for _, revision := range revisions {
		n := i.notes[revision]
		name := fmt.Sprint(revision, " ", n.Repeat)
		isPick, isJudged := verdicts[name]
		if !isJudged {
			var err error
			if isPick, isJudged, err = i.wasPick(revision, n); isFreed(err) {
				continue
			} else if err != nil {
				return err
			} else if isJudged {
				i.oldPicks[name] = isPick
			}
		}
		if isPick {
			n.Picked, n.Needs = true, n.Bases
			i.notes[revision] = n
			i.whole = i.notes.whole(i.lastImported)
		}
	}
	return nil
}

// wasPick also reports whether that is final. It is not if the clone lacks commits that might show a pick.
func (i *importer) wasPick(revision string, n note) (isPick, isFinal bool, err error) {
	if found, err := i.repo.present(revision, n.Bases[0]); len(found) < 2 || err != nil {
		return false, false, err
	}
	then, earlier := *i, *i.workspace
	then.workspace, earlier.head, then.revision = &earlier, n.version-1, revision
	var errs [3]error
	then.ancestry, errs[0] = then.readAncestry(then.head)
	then.files, errs[1] = then.list(then.head, then.prefix)
	then.submodules, errs[2] = readSubmodules(i.ctx, i.Client, then.head, then.prefix)
	if err := errors.Join(errs[:]...); err != nil {
		return false, false, err
	}
	for other, old := range then.notes {
		if now := i.notes[other]; now.version == old.version {
			then.notes[other] = now
		}
	}
	then.whole = then.notes.whole(then.lastImported)
	isPick, err = then.isPick(n.Bases[0])
	return isPick, isPick || len(i.shallow) == 0, err
}
