package bench

import (
	"context"
	"slices"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/base/goruntime"
)

const (
	// The workspace is divided into subtrees until there are this many, but no directory with more than fewFiles is divided.
	enoughSubtrees, fewFiles = 64, 16
	// mostTransfers is how many imports or exports one process has under way, if it has as many cores.
	mostTransfers = 8
)

// transfer calls visit for each index below count that is this part's, several at a time.
// Those under way have a client each if they can, so that they are spread over gateways and connections.
func (b *Bench) transfer(ctx context.Context, count, part, parts int, visit func(ctx context.Context, c *client.Client, i int) error) error {
	idle := make(chan *client.Client, min(goruntime.Cores, mostTransfers))
	for range cap(idle) {
		if b.Dial == nil {
			idle <- b.Client
			continue
		}
		c, err := b.Dial()
		if err != nil {
			return err
		}
		defer c.Close()
		idle <- c
	}
	return forEach(ctx, (count-part+parts-1)/parts, cap(idle), func(ctx context.Context, n int) error {
		c := <-idle
		defer func() { idle <- c }()
		return visit(ctx, c, part+n*parts)
	})
}

// subtrees returns paths that hold every file of a snapshot once, in the text form of api.QuotePath.
// Every part gets the same list.
func (b *Bench) subtrees(ctx context.Context, version uint64) ([]string, error) {
	var whole []string
	level := []string{""}
	for len(level) > 0 && len(whole)+len(level) < enoughSubtrees {
		listings := make([][]*api.Entry, len(level))
		if err := forEach(ctx, len(level), parallelCalls, func(ctx context.Context, i int) error {
			dir, err := api.UnquotePath(level[i])
			if err != nil {
				return err
			}
			listing, err := b.Client.List(ctx, dir, &version)
			listings[i] = listing.GetEntries()
			return err
		}); err != nil {
			return nil, err
		}
		var next []string
		for i, entries := range listings {
			var files, dirs []string
			for _, entry := range entries {
				if entry.Mode&agent.ModeType == agent.ModeDir {
					dirs = append(dirs, entry.Path)
				} else {
					files = append(files, entry.Path)
				}
			}
			if len(dirs) == 0 || len(files) > fewFiles {
				whole = append(whole, level[i])
			} else {
				whole, next = append(whole, files...), append(next, dirs...)
			}
		}
		level = next
	}
	return slices.Concat(whole, level), nil
}
