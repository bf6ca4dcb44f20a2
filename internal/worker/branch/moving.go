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

// A TraitKeeper is a Mirror that knows more of the files than the branch does.
type TraitKeeper interface {
	Traits() *pb.MountTraits
	SetTraits(*pb.MountTraits)
}

func (b *Branch) traitKeeper() (keeper TraitKeeper) {
	if mirror := b.mirror.Load(); mirror != nil {
		keeper, _ = (*mirror).(TraitKeeper)
	}
	return keeper
}

// Traits returns what the mirror knows of the files that have been saved.
func (b *Branch) Traits(saved *pb.SavedBranch) *pb.MountTraits {
	keeper := b.traitKeeper()
	if keeper == nil {
		return nil
	}
	traits, isFile := keeper.Traits(), map[string]bool{}
	for _, e := range saved.Entries {
		isFile[e.Path] = e.File != nil || !e.Changed && e.Base.GetKind() == pb.Entry_FILE
	}
	traits.Linked = slices.DeleteFunc(traits.Linked, func(file *pb.MountTraits_Linked) bool {
		file.Paths = slices.DeleteFunc(file.Paths, func(path string) bool { return !isFile[path] })
		return len(file.Paths) < 2
	})
	return traits
}

// SetTraits gives the mirror of a branch that has just been loaded the result of Traits.
func (b *Branch) SetTraits(traits *pb.MountTraits) {
	if keeper := b.traitKeeper(); keeper != nil {
		keeper.SetTraits(traits)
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
