package bench

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/bench/checker"
)

// filesPerMessage bounds a list of hashes.
const filesPerMessage = 8192

// hashFiles reads this part's share of a snapshot's files in full, and delivers their hashes, from one goroutine at a time.
// The leader of several parts is busy with the replay, and has no share.
func (b *Bench) hashFiles(ctx context.Context, version uint64, deliver func([]checker.FileHash) error) error {
	part, parts := b.share()
	if parts > 1 {
		if part, parts = part-1, parts-1; part < 0 {
			return nil
		}
	}
	roots, err := b.subtrees(ctx, version)
	if err != nil {
		return err
	}
	var delivering sync.Mutex
	return b.transfer(ctx, len(roots), part, parts, func(ctx context.Context, c *client.Client, i int) error {
		var hashes []checker.FileHash
		flush := func(least int) (err error) {
			if len(hashes) >= least {
				delivering.Lock()
				defer delivering.Unlock()
				hashes, err = nil, deliver(hashes)
			}
			return err
		}
		if _, err := c.Walk(ctx, &api.ExportRequest{Path: roots[i], At: &version}, func(path string, file *api.File) error {
			// The path may point into a message, which must not be kept.
			hashes = append(hashes, checker.FileHash{Path: strings.Clone(path), Hash: xxhash.Sum64(file.Data)})
			return flush(filesPerMessage)
		}); err != nil {
			return fmt.Errorf("%q: %w", roots[i], err)
		}
		return flush(1)
	})
}

// sendFiles sends the leader this part's hashes, and then an empty list.
func (b *Bench) sendFiles(ctx context.Context, leader *link, head uint64) error {
	b.say("reading the final state for part 1, which will report")
	if err := b.hashFiles(ctx, head, func(hashes []checker.FileHash) error { return leader.send(ctx, hashes) }); err != nil {
		return err
	}
	return leader.send(ctx, []checker.FileHash{})
}

// gatherFiles has every part read its share of a snapshot.
func (b *Bench) gatherFiles(ctx context.Context, head uint64) (all [][]checker.FileHash, err error) {
	var mutex sync.Mutex
	keep := func(hashes []checker.FileHash) error {
		mutex.Lock()
		defer mutex.Unlock()
		all = append(all, hashes)
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return b.hashFiles(ctx, head, keep) })
	group.Go(func() error {
		return b.Team.each(ctx, func(ctx context.Context, l *link) error {
			for err := l.send(ctx, head); ; {
				var hashes []checker.FileHash
				if err == nil {
					err = l.receive(ctx, &hashes)
				}
				if err != nil || len(hashes) == 0 {
					return err
				}
				err = keep(hashes)
			}
		})
	})
	err = group.Wait()
	return all, err
}
