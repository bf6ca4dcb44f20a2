package gitbridge

import (
	"errors"
	"maps"
	"slices"

	"github.com/branchyard/branchyard/internal/cli/backup"
)

// A restore inside a squash
//
// An export may stand for versions on both sides of the one that was restored. The revision then descends from the
// restored files, though no git commit has them. They are its base.

// addRestored merges the restored files into a base, if the revision has such an export.
func (i *importer) addRestored(base, theirs tree, bases []string) error {
	origins, originsErr := i.origins()
	continued, err := i.continued()
	if err := errors.Join(originsErr, err); err != nil || len(origins)+len(continued) == 0 {
		return err
	}
	return i.eachMention(bases, hashTrailer, func(c *mentioner, m mention) error {
		isInside := func(o backup.Origin) bool {
			return o.Cluster == m.cluster && m.first <= o.Version && o.Version < m.version
		}
		var version uint64
		if at := slices.IndexFunc(continued, isInside); at >= 0 {
			version = continued[at].Version
		} else if at = slices.IndexFunc(origins, isInside); at < 0 {
			return nil
		} else if at == 0 {
			version = restoredVersion
		}
		if had, _, err := i.had(m); had || err != nil { // under the same name, it may be of this history
			return err
		}
		if version != 0 && m.view == "" {
			if err := i.addVersion(base, theirs, bases, c.id, version); !isFreed(err) {
				return err
			}
		}
		return inDoubt("commit %.12s has %s, of which a restore kept only some, and the restored files cannot be compared with it: name the revision's base with --base",
			c.id, m.versions())
	})
}

// addVersion merges into a base what the workspace had changed at a version, which a commit descends from.
func (i *importer) addVersion(base, theirs tree, bases []string, commit string, version uint64) error {
	under, err := i.repo.mergeBases(commit, bases)
	if err != nil {
		return err
	}
	common, err := i.joinBases(under)
	if err != nil {
		return err
	}
	then := *i
	then.workspace, then.submodules, then.unclean = new(*i.workspace), nil, map[string][]byte{}
	then.head = version
	if then.files, err = i.list(version, i.prefix); err != nil {
		return err
	}
	links := newSubmodules(theirs.submodules())
	for _, path := range slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(common)), maps.Keys(then.files))))) {
		mayBeSkipped := forbidden(path, true) || isInspected(path) || links.inTheWayOf(path)
		if common[path].mode == submoduleMode || !i.rules.CanRead(i.full(path)) || mayBeSkipped && common[path] == (entry{}) && !theirs[path].isBlob() {
			continue
		}
		had, err := then.ours(path, common[path], theirs[path])
		if err == nil {
			had, err = i.objects.mergeAsGit(common[path], base[path], had, false)
		}
		if err != nil {
			return err
		}
		base.set(path, had)
	}
	return nil
}
