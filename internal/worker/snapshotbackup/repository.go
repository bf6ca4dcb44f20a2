package snapshotbackup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/builtin"
	"github.com/branchyard/branchyard/internal/worker/history/gitrepo"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// errSpoilt is for a repository that its agent has left in a state from which it cannot move. That must not stop a backup.
var errSpoilt = errors.New("its git repository cannot be carried")

// detach moves a snapshot's repository to where its branch is, and makes it need no other version.
func (w *world) detach(ctx context.Context, b *branch.Branch, tenant *api.Tenant, saved *pb.SavedRun) error {
	ctx, release := context.WithCancel(ctx)
	defer release()
	repository := gitrepo.New(ctx, gitrepo.Options{
		Branch: b, Stores: builtin.Stores{Client: w.stores}, Cache: w.gitCache,
		Rules:       func() access.Rules { return access.Rules{Tenant: tenant} },
		Head:        func() (uint64, error) { return w.version, nil },
		Keep:        func(version uint64) (uint64, error) { return max(version, w.oldest), nil },
		ReadHistory: func() {},
	})
	b.SetRepository(repository)
	err := repository.Restore(saved.Repository)
	if err == nil {
		err = repository.Detach(func(detached *pb.SavedRepository) error {
			if saved.Detached = detached; detached != nil {
				detached.Readable = slices.Concat(saved.Repository.Readable, lifecycle.ReadablePrefixes(tenant))
			}
			return nil
		})
	}
	if saved.Repository = nil; err == nil || ctx.Err() != nil {
		return err
	}
	return fmt.Errorf("%w: %w", errSpoilt, err)
}

// attach undoes detach. The backups of earlier releases have no repository.
func attach(saved *pb.SavedRun, version uint64) error {
	if saved.Repository, saved.Detached = saved.Detached, nil; saved.Repository == nil {
		return nil
	}
	if err := gitrepo.Attach(saved.Repository, version); err != nil {
		return fmt.Errorf("%w: %w", os.ErrInvalid, err)
	}
	return nil
}
