package branch

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"syscall"

	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Dropped writes
//
// A branch keeps a copy of each write that it drops, until its program has finished. So a run that ends before it has
// made the write again still keeps all of its work, and so does its snapshot, even in a cluster that lacks the history.

// droppedAt returns the copy of what was dropped at a name, after making an empty one if there is none.
func (b *Branch) droppedAt(name string, fork uint64) *pb.Dropped {
	if b.dropped == nil {
		b.dropped = map[string]*pb.Dropped{}
	}
	if b.dropped[name] == nil {
		b.dropped[name] = &pb.Dropped{Name: name, Fork: fork}
	}
	return b.dropped[name]
}

// copyFile returns the mutation that puts a file at a path, or removes it. It has no content unless there is room for that.
func (b *Branch) copyFile(path string, f *file) (m *pb.Mutation, err error) {
	if f.mode == 0 {
		return &pb.Mutation{Op: pb.Mutation_DELETE_FILE, Key: path}, nil
	}
	m = &pb.Mutation{Key: path, Mode: f.mode, Body: &pb.Body{Size: uint64(f.size())}}
	if b.space.dropped+f.size() <= limits.SnapshotBytes && b.space.afford(f.size()) == nil {
		b.space.dropped += f.size()
		m.Body.Inline, err = b.readAll(f)
	}
	return m, err
}

// copiedFile undoes copyFile. It returns nil if the content was left out.
func copiedFile(m *pb.Mutation) *file {
	if m == nil || !m.HasContent() {
		return nil
	}
	return new(Bytes(m.Mode, m.Body.GetInline()).file)
}

// keepDropped copies a change to a file, in place of any earlier one at its path.
func (b *Branch) keepDropped(path string, fork uint64, before, after *file) error {
	delete(b.dropped, NameOfPath(path))
	change, errAfter := b.copyFile(path, after)
	former, errBefore := b.copyFile(path, before)
	d := b.droppedAt(NameOfPath(path), fork)
	d.Name, d.Changes, d.Before = path, []*pb.Mutation{change}, former
	return cmp.Or(errAfter, errBefore)
}

// DroppedBetween returns the files whose changes were dropped as the branch went on from one version to another.
func (b *Branch) DroppedBetween(from, to uint64) (paths []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for path, version := range b.droppedBy {
		if from < version && version <= to {
			paths = append(paths, path)
		}
	}
	return paths
}

// copyDropped returns, by name, the dropped writes for which wanted is true.
func (b *Branch) copyDropped(wanted func(name string) bool) (copies []*pb.Dropped) {
	for _, name := range slices.Sorted(maps.Keys(b.dropped)) {
		if d := b.dropped[name]; wanted(name) {
			copies = append(copies, &pb.Dropped{Name: d.Name, Fork: d.Fork, Before: d.Before, Changes: slices.Clone(d.Changes), Shown: d.Shown})
		}
	}
	return copies
}

// adoptDropped takes over copies that another branch made.
func (b *Branch) adoptDropped(copies []*pb.Dropped) {
	for _, from := range copies {
		d := b.droppedAt(NameOfDropped(from), from.Fork)
		d.Name, d.Before, d.Changes, d.Shown = from.Name, from.Before, slices.Clone(from.Changes), from.Shown
		b.space.dropped += int64(d.SizeVT())
	}
}

// affordDropped asks afford for size and the copies together. If it refuses, their files do without their content.
func affordDropped(copies []*pb.Dropped, size int64, afford func(bytes int64) error) error {
	whole := size
	for _, d := range copies {
		whole += int64(d.SizeVT())
	}
	if err := afford(whole); err == nil || len(copies) == 0 {
		return err
	}
	slim := func(m *pb.Mutation) *pb.Mutation {
		if m.Body == nil {
			return m
		}
		return &pb.Mutation{Key: m.Key, Mode: m.Mode, Body: &pb.Body{Size: m.Body.Size}}
	}
	for _, d := range copies {
		if d.Before != nil {
			d.Before, d.Changes[0] = slim(d.Before), slim(d.Changes[0])
		}
	}
	return afford(size)
}

// Inherit readies a resumed branch for a program that was told nothing. It owes each dropped write that nobody has been
// handed or has made again. Until it hears of that it sees the write, as it would if the drop were yet to come.
func (b *Branch) Inherit() error {
	return b.changeDebts(func() bool { return len(b.dropped) > 0 }, func() error {
		defer b.liftQuota()()
		effects, err := b.netEffects(true)
		if err != nil {
			return err
		}
		written := b.redoneNames(effects.Mutations)
		for _, item := range b.forgotten {
			if d := b.dropped[item.Path]; d != nil && item.Dropped && !written[item.Path] {
				b.owed[item.Path] = true
				if err := b.show(d); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// show puts a dropped write to a file or a context key back, unless something stands in its way.
func (b *Branch) show(d *pb.Dropped) error {
	if d.Shown || len(d.Changes) == 0 {
		return nil
	}
	change := d.Changes[len(d.Changes)-1]
	if d.Before == nil {
		if d.Shown = kindOf(change) == contextKind; d.Shown {
			return b.data.add(contextKind, change.CloneVT())
		}
		return nil
	}
	ours := copiedFile(change)
	if d.Shown = true; ours == nil {
		return nil
	}
	b.old.leave(b, b.entryAt(d.Name), b.version)
	b.entryAt(d.Name).replaced = true
	if err := b.place(d.Name, ours); !errors.Is(err, ErrDiverged) && !errors.Is(err, syscall.EISDIR) {
		return err
	}
	return nil
}

func (b *Branch) showsDropped() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(b.dropped)), (*pb.Dropped).GetShown)
}

// dropShown drops what Inherit put back, with whatever has been done to it since, and the writes that dropBlind names.
func (b *Branch) dropShown() error {
	blind := b.hasUntold() && !b.asMade
	if !b.showsDropped() && !blind {
		return nil
	}
	return b.rebaseInPlace(func(r *rebase) error {
		shown := b.copyDropped(func(name string) bool { return b.dropped[name].Shown })
		for _, d := range shown {
			if d.Before == nil {
				if slices.EqualFunc(b.data.byName[d.Name], d.Changes, (*pb.Mutation).EqualVT) {
					b.data.cancel(d.Name, anyChange)
				} else if err := r.dropValues(r.owe(d.Name, 1), anyChange); err != nil {
					return err
				}
			} else {
				r.dependents = append(r.dependents, dependent{b.entryAt(d.Name), 1})
			}
		}
		if blind {
			if err := r.dropBlind(); err != nil {
				return err
			}
		}
		err := r.dropDependents()
		for _, d := range shown {
			b.dropped[NameOfDropped(d)].Shown = false
		}
		return err
	})
}

// dropBlind drops the writes to files and context keys whose change nobody has been told of. They rest on the stale read.
func (r *rebase) dropBlind() error {
	for _, item := range r.owedChanges() {
		if !r.isUntold(item.Path) {
			continue
		}
		if e := r.paths[pathOf(item.Path)]; e != nil && r.written[item.Path] {
			r.dependents = append(r.dependents, dependent{e, 1 + item.Version})
		}
		if d := r.byName[item.Path]; d != nil {
			if err := r.dropValues(d, func(m *pb.Mutation) bool { return kindOf(m) == contextKind }); err != nil {
				return err
			}
		}
	}
	return nil
}

func anyChange(*pb.Mutation) bool { return true }

// handBackShown is handBack for a file that Inherit put back. Its change is still from the file that it was first made to.
func (r *rebase) handBackShown(item *debt, d *pb.Dropped, ours *file) (err error) {
	if before := copiedFile(d.Before); before != nil && copiedFile(d.Changes[0]) != nil {
		if item.OwnDiff, err = r.own.files(d.Name, before, ours); err != nil {
			return err
		}
	}
	r.space.dropped -= int64(len(d.Changes[0].Body.GetInline()))
	d.Changes[0], err = r.copyFile(d.Name, ours)
	return err
}

// Unwritten returns the names whose writes were dropped, and that the sealed branch has not written again.
func (b *Branch) Unwritten() []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	written := writtenNames(b.sealed.Mutations)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.dropped)), func(name string) bool {
		changes := b.dropped[name].Changes
		return written[name] || b.madeAgainAsItWas(b.dropped[name]) || len(changes) > 0 && len(writtenNames(changes)) == 0
	})
}

// madeAgainAsItWas reports whether a dropped write to a file needs no net change, since another run has made the same.
// Equal bytes do not show that, for both runs may have added one to a count. So the file must have been written again.
func (b *Branch) madeAgainAsItWas(d *pb.Dropped) bool {
	e := b.paths[d.Name]
	if e == nil || e.base == nil || d.Before == nil {
		return false
	} else if d.Changes[0].Op == pb.Mutation_DELETE_FILE {
		return !e.isFile()
	}
	ours := copiedFile(d.Changes[0])
	if ours == nil || !e.changed || e.file == nil || e.file.mode != ours.mode || e.file.size() != ours.size() {
		return false
	}
	same, err := b.hasPrefix(e.file, ours)
	return same && err == nil
}

// Finished says that the branch has all of its program's work, so that no dropped write is missing any more.
func (b *Branch) Finished() {
	b.mu.Lock()
	defer b.leave()
	b.debts, b.space.dropped = debts{}, 0
}

// FinishedUntold is Finished for a program that has not heard of the branch's debts. Only the writes that were dropped for
// those are still missing. Any other was handed back earlier, and the program has done without it.
func (b *Branch) FinishedUntold() {
	b.mu.Lock()
	defer b.leave()
	if !b.hasUntold() || b.asMade {
		return
	}
	missing := map[string]bool{}
	for _, d := range b.forgotten {
		missing[d.Path] = missing[d.Path] || d.Dropped
	}
	maps.DeleteFunc(b.dropped, func(name string, d *pb.Dropped) bool { return !missing[name] && !d.Shown })
}

// writtenNames returns what mutations write, as a repair names it. Taking a message is no write.
func writtenNames(mutations []*pb.Mutation) map[string]bool {
	names := make(map[string]bool, len(mutations))
	for _, m := range mutations {
		if m.Op != pb.Mutation_RECEIVE {
			names[nameOf(m)] = true
		}
	}
	return names
}

// redoneNames is writtenNames, with each mailbox that is received from again after only receives were dropped.
func (b *Branch) redoneNames(mutations []*pb.Mutation) map[string]bool {
	names := writtenNames(mutations)
	for _, m := range mutations {
		if d := b.dropped[nameOf(m)]; d != nil && len(writtenNames(d.Changes)) == 0 {
			names[d.Name] = true
		}
	}
	return names
}
