package branch

import (
	"cmp"
	"errors"
	"slices"
	"syscall"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// The calls in this file show the branch its own changes, and record only the .gitignore files that decide on a new
// one. They need no more: a change has read the file that it replaces.

// Origin returns the version at which the branch started, or to which it last moved after a conflict or in a refresh.
func (b *Branch) Origin() uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.options.Version
}

// DependOnPast records the read of a file whose history up to the origin is about to be shown. A directory is left out:
// it would conflict with every commit under it. So is, in an attempt that must not lose, a file that has changed already.
func (b *Branch) DependOnPast(path string) error {
	return b.do(nil, "read the history of", path, func() error {
		if b.checkPath(path) != nil || !b.rules.CanRead(path) {
			return nil // nothing of it is shown
		}
		defer b.liftQuota()()
		e, err := b.find(path, excusable)
		if err != nil || e.isDir() || e.base.GetVersion() <= b.options.Version || b.guard.Token {
			return err
		}
		return b.refusePast(e)
	})
}

// RefusePast returns the error for showing a file as it was at a version, when it has changed since. There is none if
// the branch itself still shows it so, as a merge rule may allow.
func (b *Branch) RefusePast(path string, version uint64) error {
	return b.do(nil, "read the history of", path, func() error {
		e, err := b.find(path, excusable)
		if err != nil || e.wasFile() && e.base.Version <= version {
			return err
		}
		return b.refusePast(e)
	})
}

// refusePast ends the attempt with a conflict. One that must not be stopped has its origin moved, and may ask again.
func (b *Branch) refusePast(e *entry) error {
	if b.mustNotStop() {
		b.options.Version = b.version
		return errHistoryMoved
	}
	return b.fail(&Conflict{[]*pb.Stale{{Key: keys.File(e.path), Version: cmp.Or(e.base.GetVersion(), b.version)}}})
}

// MustNotStop reports whether a conflict may not end the attempt: it has the token, it is open, or its agent refreshes or repairs.
func (b *Branch) MustNotStop() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.mustNotStop()
}

func (b *Branch) mustNotStop() bool {
	return b.refreshes || b.repairs || b.guard.Token || b.options.Open && !b.times.IsCheckout()
}

var errHistoryMoved = withErrno(errors.New("it has just changed, so ask again"), syscall.EAGAIN)

// AdvanceOrigin comes before the history is shown. For an agent that refreshes, that follows the snapshot.
func (b *Branch) AdvanceOrigin() error {
	return b.do(nil, "read the history of", ".", func() (err error) {
		if !b.refreshes {
			return nil
		}
		if b.shouldAdvance() {
			err = b.check()
		}
		b.options.Version = b.version
		return err
	})
}

// ChangedFiles lists, in order, the files that differ from the snapshot's, without those that are scratch.
func (b *Branch) ChangedFiles() ([]string, error) { return b.listChanges(b.differsFromSnapshot) }

func (b *Branch) listChanges(differs func(e *entry, scratch bool) (bool, error)) ([]string, error) {
	b.sync("")
	return call(b, nil, "list the changes in", ".", func() (paths []string, err error) {
		scratch, _, err := b.findScratch()
		if err != nil {
			return nil, err
		}
		for _, e := range b.entries {
			if changed, err := differs(e, scratch[e]); err != nil {
				return nil, err
			} else if changed && b.rules.CanRead(e.path) {
				paths = append(paths, e.path)
			}
		}
		slices.Sort(paths)
		return paths, nil
	})
}

func (b *Branch) differsFromSnapshot(e *entry, scratch bool) (bool, error) {
	switch {
	case !e.changed || e.file == nil:
		return e.changed && e.wasFile(), nil
	case !e.wasFile():
		return !scratch, nil
	case e.file.mode != e.base.Mode:
		return true, nil
	}
	same, err := b.sameContent(e.file, b.originOf(e))
	return !same, err
}

// ChangedFile returns a changed file as the snapshot has it and as the branch has it.
func (b *Branch) ChangedFile(path string) (before, after agent.Side, err error) {
	b.sync(path)
	err = b.do(nil, "compare", path, func() (err error) {
		e := b.paths[path]
		if e == nil || !e.changed || !b.rules.CanRead(path) {
			return syscall.ENOENT
		}
		before, after, err = b.sides(e, b.storedFile(e), e.file)
		return err
	})
	return before, after, err
}

// storedFile returns the snapshot's file at an entry, or nil.
func (b *Branch) storedFile(e *entry) *file {
	if !e.wasFile() {
		return nil
	}
	return &file{mode: e.base.Mode, origin: b.originOf(e)}
}

// sides shows two versions of the file at an entry, either of which may be nil. That is a read of the snapshot's.
func (b *Branch) sides(e *entry, old, current *file) (before, after agent.Side, err error) {
	if e.wasFile() {
		b.rely(e, excusable)
	}
	if before, err = b.side(old); err == nil {
		after, err = b.side(current)
	}
	return before, after, err
}

func (b *Branch) side(f *file) (side agent.Side, err error) {
	if f == nil {
		return side, nil
	}
	if side.Mode, side.Size = f.mode, f.size(); side.Size <= agent.MaxSideSize {
		side.Data, err = b.readAll(f)
	}
	return side, err
}
