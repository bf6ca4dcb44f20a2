package branch

import (
	"strings"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/edit"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// OweMisfits leaves the branch as after a repair, for kept changes that it could take only in part. The stale names
// have changed since those changes' fork, and are owed. Among them, leftOut are those whose changes were not made.
// The other ends of their renames are dropped, and owed too.
func (b *Branch) OweMisfits(kept *pb.Kept, stale, leftOut []string) ([]agent.Stale, error) {
	return call(b, nil, "compare", ".", func() ([]agent.Stale, error) {
		defer b.liftQuota()()
		b.debts = debts{owed: setOf(stale), since: kept.AgentsFork(), untold: true, asMade: true}
		b.adoptDropped(kept.Dropped)
		changes, isLeftOut := make(map[string]*pb.Mutation, len(kept.Mutations)), setOf(leftOut)
		for _, m := range kept.Mutations {
			changes[nameOf(m)] = m
		}
		m := misfits{b.world.At(kept.Fork), kept.Fork, differ{Branch: b}, differ{Branch: b}}
		for _, name := range stale {
			item := agent.Stale{Path: name, Dropped: isLeftOut[name] && changes[name] != nil}
			if err := m.describe(&item, changes[name]); err != nil {
				return nil, err
			}
			b.forgotten = append(b.forgotten, &debt{Stale: item})
		}
		err := b.rebaseInPlace(func(r *rebase) error {
			for _, d := range b.forgotten {
				if e := b.paths[pathOf(d.Path)]; e != nil && d.Dropped {
					r.noteRenames(e, 1+d.Version)
					e.renames = nil
				}
			}
			return r.dropDependents()
		})
		b.timeMisfits(stale, changes)
		return b.owedChanges(), err
	})
}

type misfits struct {
	fork         Snapshot
	version      uint64 // the fork's
	theirs, ours differ
}

func (m *misfits) describe(item *agent.Stale, change *pb.Mutation) error {
	switch earlier := m.theirs.dropped[item.Path]; {
	case earlier != nil:
		return m.describeDropped(item, earlier)
	case change != nil && change.Op > pb.Mutation_DELETE_FILE:
		return m.describeValue(item, change)
	}
	return m.describeFile(item, change)
}

// describeDropped is for a change that had been dropped before it was kept.
func (m *misfits) describeDropped(item *agent.Stale, d *pb.Dropped) error {
	b := m.theirs.Branch
	if item.Dropped = true; d.Before == nil {
		if err := m.dateValue(item); err != nil {
			return err
		}
		r := rebase{Branch: b, before: b.snapshot, own: m.ours}
		for _, change := range d.Changes {
			diff, err := r.ownValueDiff(d.Name, change)
			if item.OwnDiff += diff; err != nil {
				return err
			}
		}
		return nil
	}
	e, err := b.resolve(d.Name, strict)
	before, ours := copiedFile(d.Before), copiedFile(d.Changes[0])
	if err != nil || before == nil || ours == nil {
		return err
	}
	item.Version = e.base.GetVersion()
	if item.Diff, err = m.theirs.files(d.Name, before, b.originOf(e).file()); err == nil {
		item.OwnDiff, err = m.ours.files(d.Name, before, ours)
	}
	return err
}

func (m *misfits) describeFile(item *agent.Stale, change *pb.Mutation) error {
	b, path := m.theirs.Branch, pathOf(item.Path)
	e, err := b.resolve(path, strict)
	if err != nil {
		return err
	}
	before, err := m.atFork(path)
	if err != nil {
		return err
	}
	if item.Diff, item.Version, err = m.obstacle(e, before); err != nil || !item.Dropped {
		return err
	}
	var ours Blob
	switch change.Op {
	case pb.Mutation_PUT_FILE:
		ours = Bytes(change.Mode, change.Body.GetInline())
	case pb.Mutation_EDIT_FILE:
		if before.size() > diffFileSize {
			b.droppedAt(item.Path, m.version)
			return nil
		}
		content, err := b.originRope(before)
		if err == nil {
			content, err = edit.Apply(content, change.Edit)
		}
		if err != nil {
			return err
		}
		ours = Bytes(before.stored.Mode, content.Bytes())
	}
	if item.OwnDiff, err = m.ours.files(path, before.file(), &ours.file); err != nil {
		return err
	}
	return b.keepDropped(path, m.version, before.file(), &ours.file)
}

func (m *misfits) atFork(path string) (origin, error) {
	b := m.theirs.Branch
	found, err := m.fork.Lookup(b.ctx, []string{path}, true)
	if err != nil {
		return origin{}, b.fail(err)
	}
	return origin{m.fork, path, found[0]}, nil
}

// obstacle describes what other runs did that keeps a change from an entry. That may lie above it or under it.
func (m *misfits) obstacle(e *entry, before origin) (diff string, version uint64, err error) {
	b := m.theirs.Branch
	for dir := keys.Parent(e.path); dir != "" && before.stored.Kind == pb.Entry_MISSING; dir = keys.Parent(dir) {
		if above := b.paths[dir]; above != nil && above.wasFile() && !above.changed {
			if before, err = m.atFork(dir); err != nil {
				return "", 0, err
			}
			diff, err = m.theirs.paths(before, b.originOf(above))
			return "# " + agent.QuoteName(dir) + " is a file\n" + diff, above.base.Version, err
		}
	}
	if diff, err = m.theirs.paths(before, b.originOf(e)); err != nil || e.base.GetKind() != pb.Entry_DIRECTORY {
		return diff, e.base.GetVersion(), err
	}
	var listing []*pb.Entry
	if before.stored.Kind == pb.Entry_DIRECTORY {
		diff = ""
		if listing, err = m.fork.List(b.ctx, e.path, false); err != nil {
			return "", 0, b.fail(err)
		}
	}
	names, err := b.rereadListing(e, listing)(&m.theirs)
	return diff + names, 0, err // a directory does not show when it last changed
}

// dateValue finds the version at which a context key was last put.
func (m *misfits) dateValue(item *agent.Stale) error {
	b := m.theirs.Branch
	key, isContext := strings.CutPrefix(item.Path, contextKind)
	if !isContext {
		return nil
	}
	found, err := b.snapshot.Value(b.ctx, pb.Space_CONTEXT, key)
	item.Version = found.GetVersion()
	return b.stored(err)
}

func (m *misfits) describeValue(item *agent.Stale, change *pb.Mutation) error {
	b, key := m.theirs.Branch, strings.TrimPrefix(item.Path, contextKind)
	if item.Dropped {
		b.droppedAt(item.Path, m.version).Changes = []*pb.Mutation{change}
	}
	if !b.rules.CanUseContext(key) { // a marker, which no program can repair
		return nil
	}
	text := b.valueText(keys.Context(key), item.Path)
	before, err := text(m.fork)
	if err != nil {
		return b.fail(err)
	}
	if err := m.dateValue(item); err != nil {
		return err
	}
	now, err := text(b.snapshot)
	item.Diff = m.theirs.texts(item.Path, before, now)
	item.OwnDiff = m.ours.texts(item.Path, before, asLine(change.Value, change.Op == pb.Mutation_PUT_CONTEXT))
	return b.stored(err)
}
