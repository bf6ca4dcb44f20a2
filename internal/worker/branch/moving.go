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

// saveSession adds what holds only for the programs that have used the branch. Load takes that, and Resume only the drafts.
func (b *Branch) saveSession(saved *pb.SavedBranch) {
	saved.Origin, saved.Refreshes = b.options.Version, b.refreshes
	for i, e := range b.entries {
		if f := saved.Entries[i].File; f != nil && e.file.draft != nil && e.file.draftFor == e && !e.replaced && (b.moving.Load() || e.file.byEntry) {
			f.Draft = e.file.draft.Save()
		}
	}
	if !b.moving.Load() {
		return
	}
	saved.Looks, saved.Told, saved.Looked, saved.DroppedBy = b.looks, !b.untold, slices.Sorted(maps.Keys(b.looked)), maps.Clone(b.droppedBy)
	if b.pinned != nil {
		saved.Policy = &b.pinned.PolicyText
	}
	for i, d := range b.forgotten {
		if d.reported != nil {
			saved.Debts[i].Reported = withoutContent(d.reported)
		}
		saved.Debts[i].UntoldUse, saved.Debts[i].UseReported = slices.Contains(b.old.untold, d), d.useReported
	}
}

func (b *Branch) loadSession(saved *pb.SavedBranch) error {
	b.options.Version, b.refreshes = saved.Origin, saved.Refreshes
	b.looks, b.untold, b.looked, b.droppedBy = saved.Looks, b.untold && !saved.Told, setOf(saved.Looked), saved.DroppedBy
	for i, d := range b.forgotten {
		if d.reported = saved.Debts[i].Reported; saved.Debts[i].UntoldUse {
			d.ofOld, d.useReported, d.silent, b.old.untold = true, saved.Debts[i].UseReported, false, append(b.old.untold, d)
		}
	}
	if saved.Policy != nil && *saved.Policy != b.pinned.PolicyText { // its read of that is stale, as it was before it moved
		b.pinned = NewSettings(&pb.Config{Policy: *saved.Policy})
	}
	return b.loadDrafts(saved.Entries, true)
}

// loadDrafts lets typed edits merge as narrowly as they did. Unless all are needed, one that does not fit is a rewrite.
func (b *Branch) loadDrafts(entries []*pb.SavedEntry, all bool) error {
	defer func(pinned *Settings) { b.pinned = pinned }(b.pinned)
	b.pinned = &Settings{} // each has its rule, so no policy is read
	for _, e := range entries {
		if typed := e.File.GetDraft(); typed != nil && (all || b.space.fitsDraft(b.paths[e.Path].file.size()+int64(e.Base.GetSize()))) {
			draft, err := b.draftOf(b.paths[e.Path].file)
			if err != nil {
				return err
			}
			draft.Load(typed)
		}
	}
	return nil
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
