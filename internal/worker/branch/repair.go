package branch

import (
	"cmp"
	"errors"

	"github.com/branchyard/branchyard/agent"
)

// ErrCannotRepair means that only a new branch will do, as when this one changed directories which another run did too.
var ErrCannotRepair = errors.New("the conflict is in directories that this run changed")

// cannotRepair is ErrCannotRepair for another reason.
type cannotRepair string

func (c cannotRepair) Error() string { return string(c) }
func (cannotRepair) Unwrap() error   { return ErrCannotRepair }

const (
	errLostWrite = cannotRepair("a mapped file was written while the branch was submitted")
	errNewPolicy = cannotRepair("the merge policy has changed")
)

// Restart makes the branch a fresh one at a version, for a new attempt of an agent that is still running.
func (b *Branch) Restart(version uint64, guard Guard) {
	_ = b.changeAll(func() { b.restart(version, guard) }) // the world hears of a failure
}

func (b *Branch) restart(version uint64, guard Guard) {
	b.guard = guardState{Guard: guard, checked: b.world.Now()}
	seen, own := b.version, b.ownWrites()
	b.discard()
	b.moveTo(version)
	b.options.Version = version
	b.takeHanded()
	b.timeRestart(seen, own)
}

// discard forgets every read and change of a branch that may have been used.
func (b *Branch) discard() {
	b.sealed, b.lostWrite = nil, false
	for _, e := range b.entries {
		b.old.leave(b, e, b.version)
		b.old.removed.outdate(e.path, b.version)
		b.unlink(e)
		b.notice(e.path)
	}
	b.clear()
}

// Repair moves a branch that has lost to the head, for a new attempt that keeps this one's work.
//
// Whatever is stale is forgotten, with the branch's writes to it, and is owed: see Owed. The rest is
// still true at the head, so the branch goes on showing one prefix of the commit order. A stale file
// whose read a rule excuses is not the agent's concern: its edit is merged into the new content here.
// The result has everything but the names of the runs.
func (b *Branch) Repair(guard Guard) (stale []agent.Stale, err error) {
	refusal := b.changeAll(func() {
		r := rebase{Branch: b}
		if err = r.repair(guard); err == nil {
			stale, err = r.describe()
		}
	})
	if err = cmp.Or(refusal, err); err != nil {
		return nil, err
	}
	return stale, nil
}

func (r *rebase) repair(guard Guard) error {
	effects := r.sealed
	err := r.reopen(guard)
	if err == nil && effects == nil { // see Unseal
		r.guard.pinned = true
		effects, err = r.netEffects(true)
	}
	if err != nil {
		return err
	}
	if err := r.survey(effects); err != nil {
		return r.fail(err)
	}
	if r.policyChanged() {
		return errNewPolicy
	}
	held := r.findUnfinished()
	if err := r.dropUnfinished(held); err != nil {
		return err
	}
	r.debts = debts{untold: r.untold}
	r.old.oweAgain(&r.debts)
	if err := r.move(); err != nil {
		return err
	}
	r.tellOfLocks(held)
	return nil
}

// reopen lets the branch serve again, in a new attempt.
func (b *Branch) reopen(guard Guard) error {
	if b.failure != nil {
		return b.failure
	}
	if b.lostWrite {
		return errLostWrite
	}
	b.guard, b.sealed = guardState{Guard: guard, checked: b.world.Now()}, nil
	return nil
}

// describe lists what is owed, with the diffs of the files. It records no read.
func (r *rebase) describe() (stale []agent.Stale, err error) {
	diffs := differ{Branch: r.Branch}
	for _, d := range r.forgotten {
		if d.silent {
			continue
		}
		item := d.Stale
		if change := r.files[pathOf(d.Path)]; change != nil && d.search == nil && !d.ofOld {
			item.Diff, err = diffs.files(pathOf(d.Path), change.before.file(), change.after.file())
		} else if key, isValue := r.values[d.Path]; isValue {
			item.Diff, err = r.valueDiff(key, d.Path)(&diffs)
		}
		if err != nil {
			return nil, err
		}
		item.Diff += d.note
		stale = append(stale, item)
	}
	r.old.reported()
	return stale, nil
}
