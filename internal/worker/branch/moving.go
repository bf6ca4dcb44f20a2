package branch

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"syscall"

	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// What an open branch takes to another worker, beside what Save returns

// ErrInterrupted is the error of a Judge that has given up waiting for a reservation. It fails only the call that waited,
// so whoever made that call must have been killed.
var ErrInterrupted = fmt.Errorf("the branch is moving to another worker: %w", syscall.ECANCELED)

type interruptibleKey struct{}

func (b *Branch) waitContext() context.Context {
	return context.WithValue(b.ctx, interruptibleKey{}, b.interruptible)
}

// MayInterrupt reports whether a call of Judge.Reserve with this context may return ErrInterrupted.
func MayInterrupt(ctx context.Context) bool { return ctx.Value(interruptibleKey{}) == true }

// SetMoving says whether Save is for a move. It then takes a sealed branch too, since only one of the two can land.
func (b *Branch) SetMoving(moving bool) { b.moving.Store(moving) }

// saveSession adds what holds only for the programs that have used the branch. Load takes that, and Resume does not.
func (b *Branch) saveSession(saved *pb.SavedBranch) {
	saved.Origin, saved.Refreshes = b.options.Version, b.refreshes
	if !b.moving.Load() {
		return
	}
	saved.Looks, saved.Told, saved.Looked, saved.DroppedBy = b.looks, !b.untold, slices.Sorted(maps.Keys(b.looked)), maps.Clone(b.droppedBy)
	for i, d := range b.forgotten {
		if d.reported != nil {
			saved.Debts[i].Reported = withoutContent(d.reported)
		}
	}
}

func (b *Branch) loadSession(saved *pb.SavedBranch) {
	b.options.Version, b.refreshes = saved.Origin, saved.Refreshes
	b.looks, b.untold, b.looked, b.droppedBy = saved.Looks, b.untold && !saved.Told, setOf(saved.Looked), saved.DroppedBy
	for i, d := range b.forgotten {
		d.reported = saved.Debts[i].Reported
	}
}

// Counted returns the keys of Options.Counted.
func (b *Branch) Counted() []keys.Key {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Sorted(maps.Keys(b.options.Counted))
}

// FailWaitingCalls ends the calls' wait for a verdict. Whoever made them must have been killed.
func (b *Branch) FailWaitingCalls() {
	b.mu.Lock()
	release := b.releaseCalls
	b.mu.Unlock()
	if release != nil {
		release()
	}
}
