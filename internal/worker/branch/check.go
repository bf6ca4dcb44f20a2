package branch

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/filetime"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// ForCheck returns a new branch that holds what this sealed one would land at the head: its reads, and its net
// effects with each edit merged into the current file. Scratch is left behind. No rule excuses a read made on the
// new branch, so if that commits, whatever ran on it has seen exactly what lands.
//
// A check may run an agent's code, so it never has the operator's rights. What the operator changed still lands.
//
// This branch stays as it is, ready for another check, and must outlive the new one. The error is a *Conflict
// if this branch's own reads are stale. The guard needs a Judge.
func (b *Branch) ForCheck(ctx context.Context, world World, guard Guard) (*Branch, error) {
	return forCheck(ctx, b, world, guard, b.options)
}

// Twin is ForCheck for a branch that will not commit. It may be used beside others.
func Twin(ctx context.Context, world World, guard Guard, b *Branch) (*Branch, error) {
	return forCheck(ctx, b, world, guard, b.options.apart())
}

// apart returns the options of a branch that will not commit. It has a read quota of its own, and changes nothing of the run's.
func (o Options) apart() Options {
	o.Counted, o.UsesMailbox = nil, nil
	return o
}

// Unbound takes away the read quota of such a branch.
func Unbound(b *Branch) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.options.MaxReads = 0
}

func forCheck(ctx context.Context, b *Branch, world World, guard Guard, options Options) (*Branch, error) {
	options.Guard, options.Operator = guard, false
	c := New(ctx, world, options)
	c.mu.Lock()
	c.times.View = filetime.Checkout(c.started, b.Version())
	err := c.inherit(b)
	if err == nil {
		err = c.catchUp()
	}
	if err == nil {
		err = c.dropEmptiedDirs()
	}
	c.checking = true
	c.leave()
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// inherit gives an empty branch the reads and net effects of a sealed one, and leaves it sealed likewise.
func (b *Branch) inherit(from *Branch) error {
	from.mu.Lock()
	defer from.mu.Unlock()
	if from.failure != nil {
		return from.failure
	}
	b.moveTo(from.version)
	b.times.writes = from.times.writes
	b.otherReads, b.otherNames = slices.Clone(from.otherReads), maps.Clone(from.otherNames)
	b.readCount, b.pinned, b.leftOut = from.readCount, from.pinned, from.sealed.Ignored
	b.excused = map[string]bool{}
	for _, path := range from.sealed.Excused {
		b.excused[path] = true
	}
	if err := b.inheritSearches(from); err != nil {
		return err
	}
	b.data.awaited, b.data.own = maps.Clone(from.data.awaited), maps.Clone(from.data.own)
	b.granted = from.grantedToCheck()
	b.sealed = &Effects{Mutations: from.sealed.Mutations, spared: map[*entry]bool{}}
	landing := landingPaths(from.sealed.Mutations)
	for _, old := range from.entries {
		if !landing[old.path] && !old.restsOnSnapshot() {
			continue
		}
		e := b.entryAt(old.path)
		e.base, e.reliance, e.dirRead, e.mergedAt = old.base, old.reliance, old.dirRead, old.mergedAt
		e.namesRead, e.listing, e.listedAt = old.namesRead, old.listing, old.listedAt
		b.space.retained += int64(len(e.base.GetContent()))
		if from.sealed.spared[old] {
			b.sealed.spared[e] = true
		}
		if old.changed && !old.dir && e.isDir() {
			b.setAgain(e, nil, false)
		}
	}
	// The files are written again now, in their order, as a checkout would write them.
	for _, m := range slices.SortedStableFunc(slices.Values(from.sealed.Mutations), byTime) {
		var err error
		switch m.Op {
		case pb.Mutation_DELETE_FILE:
			b.setAgain(b.paths[m.Key], nil, false)
		case pb.Mutation_PUT_FILE, pb.Mutation_EDIT_FILE:
			err = b.inheritFile(from, m)
		default:
			err = b.data.add(kindOf(m), &pb.Mutation{Op: m.Op, Key: m.Key, Value: m.Value, Amount: m.Amount})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// landingPaths returns the keys that some mutations change, and every directory above them.
func landingPaths(mutations []*pb.Mutation) map[string]bool {
	paths := map[string]bool{"": true}
	for _, m := range mutations {
		for path := m.Key; !paths[path]; path = keys.Parent(path) {
			paths[path] = true
		}
	}
	return paths
}

// restsOnSnapshot reports whether an entry holds a read, or anything that is committed.
func (e *entry) restsOnSnapshot() bool {
	return e.reliance != unread || e.dirRead || e.namesRead || e.base.GetKind() != pb.Entry_MISSING
}

// grantedToCheck returns the files that the operator has changed. It leaves out one whose rule has a check that could
// not read it, and might pass for that reason.
func (b *Branch) grantedToCheck() map[string]bool {
	if !b.options.Operator {
		return b.granted
	}
	granted, tenant := map[string]bool{}, access.Rules{Tenant: b.rules.Tenant}
	for _, e := range b.entries {
		if e.changed && (tenant.CanRead(e.path) || !b.hasRuleCheck(e)) {
			granted[e.path] = true
		}
	}
	return granted
}

func (b *Branch) inheritFile(from *Branch, m *pb.Mutation) error {
	e, old := b.paths[m.Key], from.paths[m.Key].file
	f := &file{mode: old.mode, byEntry: old.byEntry}
	b.setAgain(e, f, m.Age.GetFillsTarget())
	b.takeAge(f, m.Age.GetBuilt(), filetime.Carried(m.Age, m.MtimeNs))
	f.revision = old.revision
	e.tracked, e.replaced, f.edit = true, from.paths[m.Key].replaced, m.Edit
	if m.Edit == nil || old.draft != nil || old.origin.stored != e.base {
		f.origin = origin{lent{sealedFile: sealedFile{from, old}}, m.Key, &pb.Entry{Kind: pb.Entry_FILE, Size: uint64(old.size())}}
		return nil
	}
	// An append stays one, so that carrying it over fetches nothing.
	text := make([]byte, old.own.size)
	if err := old.own.read(&from.space, text, 0); err != nil {
		return err
	}
	f.origin = old.origin
	return f.own.write(&b.space, text, 0)
}

func kindOf(m *pb.Mutation) string {
	switch m.Op {
	case pb.Mutation_PUT_CONTEXT, pb.Mutation_DELETE_CONTEXT:
		return contextKind
	case pb.Mutation_ADD_COUNTER:
		return counterKind
	}
	return mailboxKind
}

// catchUp moves a sealed branch to the head, as a repair does that leaves the agent nothing to do.
func (b *Branch) catchUp() error {
	r := rebase{Branch: b}
	switch err := r.repair(b.guard.Guard); {
	case errors.Is(err, ErrCannotRepair):
		return &Conflict{r.changed}
	case err != nil || len(b.forgotten) == 0 && !r.hidden:
		return err
	}
	// What merged is served again, and did not cause the conflict.
	served := b.keyNames(0)
	return &Conflict{slices.DeleteFunc(r.changed, func(s *pb.Stale) bool { return served[s.Key] != "" })}
}

// dropEmptiedDirs removes the directories whose last file the branch removed, as a commit would. It records the
// names of those alone, so that a check does not depend on everything beside a file that was removed.
func (b *Branch) dropEmptiedDirs() error {
	defer b.liftQuota()()
	dirs := slices.DeleteFunc(slices.Clone(b.entries), func(e *entry) bool { return e.path == "" || e.changed || len(e.children) == 0 })
	slices.SortStableFunc(dirs, func(x, y *entry) int { return len(y.path) - len(x.path) })
	for _, dir := range dirs {
		if stays, err := b.proveStays(dir); err != nil {
			return err
		} else if stays {
			continue
		}
		names, err := b.names(dir.path)
		if err == nil && len(names) == 0 {
			if dir, err = b.resolve(dir.path, strict); err == nil {
				b.setAgain(dir, nil, false)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// proveStays reports whether the commit leaves something in a directory. If that is not the branch's own doing, it
// records a read of one such name, since a rival could remove it. It takes the one that has been left alone longest.
func (b *Branch) proveStays(dir *entry) (bool, error) {
	for _, child := range dir.children {
		if child.changed && child.exists() {
			return true, nil
		}
	}
	for {
		version := b.version
		listing, err := b.snapshot.List(b.ctx, dir.path, false)
		if err != nil {
			return false, b.fail(err)
		}
		var witness *pb.Entry
		for _, e := range listing {
			if child := dir.children[e.Name]; (child == nil || !child.changed) && (witness == nil || e.Version < witness.Version) {
				witness = e
			}
		}
		if witness == nil {
			return false, nil
		}
		key := keys.Base
		if witness.Kind == pb.Entry_DIRECTORY {
			key = keys.Dir
		}
		// Recording the read may move the snapshot, to where the witness has gone.
		if err := b.read(key(keys.Child(dir.path, witness.Name)), dir.path+"/"); err != nil || b.version == version {
			return true, err
		}
	}
}

// lent stands in for the snapshot of an origin whose bytes are those of another branch's file.
type lent struct {
	Snapshot
	sealedFile
}

func (l lent) ReadRange(_ context.Context, _ string, _ *pb.Entry, offset int64, length int) ([]byte, error) {
	data := make([]byte, length)
	_, err := l.ReadAt(data, offset)
	return data, err
}
