package gitbridge

import (
	"errors"
	"maps"
	"slices"

	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/workspace/access"
)

// Replayed versions
//
// Rewording or rebasing a branch makes copies of the exports in it. So does a rebase of a review on a squashed export,
// since the two have the same versions in different commits. Git would take a copy for new work, and bring back whatever
// later versions took back. Where a copy leaves a file as its version had it, that is proof enough to put it in the base.
// The rest may be an amendment, and is refused if it would land a part of that version again.

// eachReplay visits the copies since the bases of versions that the workspace has been at, oldest first.
func (i *importer) eachReplay(bases []string, visit func(c *mentioner, m mention, kept bool) error) error {
	if len(bases) == 0 || i.options.Base != "" && !i.options.Drop {
		return nil
	}
	return i.eachMention(bases, hashTrailer, func(c *mentioner, m mention) error {
		if !c.isCopy {
			return nil
		}
		had, kept, err := i.had(m)
		if !had || err != nil {
			return err
		}
		if meant, err := i.descendsFromOriginal(c.id, m); meant || err != nil {
			return err
		}
		return visit(c, m, kept)
	})
}

// addReplays merges into a base what the copies have in common with their versions.
func (i *importer) addReplays(base tree, bases []string) error {
	return i.eachReplay(bases, func(c *mentioner, m mention, kept bool) error {
		changes, err := c.changes()
		if err != nil || !kept {
			return err
		}
		for path, change := range changes {
			had, err := i.entryAt(path, m.version)
			if err == nil && had == change.after {
				if had, err = i.objects.mergeAsGit(change.before, base[path], had, false); had != disputed {
					base.set(path, had)
				}
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// checkReplays refuses a plan that would land a change of some version a second time.
func (i *importer) checkReplays(bases []string, p *plan) error {
	if len(p.conflicts) > 0 {
		return nil
	}
	return i.eachReplay(bases, func(c *mentioner, m mention, kept bool) error {
		changes, err := c.changes()
		if err != nil {
			return err
		}
		for _, path := range slices.Sorted(maps.Keys(changes)) {
			change, file := changes[path], i.files[path]
			if _, isPlanned := p.after[path]; !isPlanned || kept && file != nil && file.Version <= m.version {
				continue
			} else if kept { // so an amendment can be told from the version's own change
				if change.after, err = i.entryAt(path, m.version); err != nil {
					return err
				}
			}
			if again, err := i.objects.brings(p.changeOf(path), change); err != nil {
				return err
			} else if again {
				return inDoubt("commit %.12s copies %s, and may bring back a change to %q that a later commit took back: "+
					"drop or revert that commit, or to land it again name the revision's base with --base", c.id, m.versions(), path)
			}
		}
		return nil
	})
}

// entryAt returns disputed for what it cannot see.
func (i *importer) entryAt(path string, version uint64) (entry, error) {
	if !i.rules.CanRead(i.full(path)) {
		return disputed, nil
	}
	if commit, err := i.Context(i.ctx, access.GitSubmodules+i.full(path), &version); !errors.Is(err, client.ErrNotFound) {
		return entry{submoduleMode, string(commit)}, err
	}
	mode, content, err := i.read(path, version)
	if errors.Is(err, client.ErrNotFound) || err == nil && mode == 0 {
		return entry{}, nil
	}
	return entry{gitMode(mode), i.objects.add(content)}, err
}

// descendsFromOriginal reports whether a copy has the export that it copies in its history. Git replays no such commit by itself.
func (i *importer) descendsFromOriginal(id string, m mention) (bool, error) {
	ids, err := i.repo.revList(id, nil, "--fixed-strings", "--grep="+hashTrailer+m.hash)
	for _, id := range ids {
		raw, err := i.objects.read(id)
		if err != nil || !parseClaim(id, raw).rewritten && slices.Contains(i.mentionsIn(raw), m) {
			return err == nil, err
		}
	}
	return false, err
}
