package branch

import "errors"

// errDisturbed makes a query start again. No caller sees it.
var errDisturbed = errors.New("the branch changed during a read")

// caller describes the call that holds the lock.
type caller struct {
	program func() string // names whoever makes it
	// mayUnlock is set in a query's first try.
	mayUnlock bool
	// interruptible is set in a call that can fail by itself, unlike a refresh.
	interruptible bool
}

// query is call for a body that only reads, and so can be run twice. The branch serves others while it waits for a
// store. If one of them changes or moves the branch meanwhile, the body starts again, and then keeps the lock.
func query[T any](b *Branch, program func() string, verb, name string, body func() (T, error)) (T, error) {
	return call(b, program, verb, name, func() (T, error) {
		b.mayUnlock = true
		result, err := body()
		if !errors.Is(err, errDisturbed) {
			return result, err
		}
		b.mayUnlock = false
		return body()
	})
}

// keepLock stops a query from giving up the lock until restore is called. It is for steps that change the branch,
// and so cannot start again.
func (b *Branch) keepLock() (restore func()) {
	former := b.mayUnlock
	b.mayUnlock = false
	return func() { b.mayUnlock = former }
}

// load makes a read that may wait for a store, and fails the branch on an error. read must not use the branch.
// Afterwards the branch is as it was, except that other queries may have recorded reads.
func load[T any](b *Branch, read func(Snapshot) (T, error)) (T, error) {
	if !b.mayUnlock {
		result, err := read(b.snapshot)
		return result, b.stored(err)
	}
	disturbances := b.disturbances
	result, err := readUnlocked(b, read)
	switch refusal := b.refusal(); {
	case refusal != nil:
		return *new(T), refusal
	case err == nil && b.disturbances != disturbances:
		return *new(T), errDisturbed
	}
	return result, b.stored(err)
}

func readUnlocked[T any](b *Branch, read func(Snapshot) (T, error)) (T, error) {
	snapshot, self, kept := b.snapshot, b.caller, b.space.keepLoan()
	b.caller = caller{}
	b.mu.Unlock()
	defer func() {
		b.lockForCall()
		b.caller = self
		b.space.waiting -= kept
	}()
	return read(snapshot)
}
