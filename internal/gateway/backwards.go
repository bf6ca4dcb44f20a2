package gateway

import (
	"context"
	"errors"

	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A rangeReader reads the versions from first to last, and reports whether it needs no older ones.
type rangeReader func(first, last uint64) (enough bool, err error)

// backwards reads ranges that cover count versions from newest down, or all, small ones first, until read has enough.
// Where the kept history starts inside a range, shorter ones close in on its start, and the walk ends there.
func backwards(newest, count uint64, read rangeReader) error {
	oldest, longest := newest-min(newest, count-1), uint64(keys.HistoryBlock)
	length := uint64(128)
	if count == keys.HistoryBlock {
		length = count
	}
	for last := newest; length > 0; length = longest {
		first := last - min(last-oldest, length-1)
		switch enough, err := read(first, last); {
		case errors.Is(err, storeclient.ErrCollected):
			longest = (last - first + 1) / 2
		case err != nil || enough || first == oldest:
			return err
		default:
			last = first - 1
		}
	}
	return nil
}

// backwardsAmong is backwards through all history, but for the blocks in which a selection has no end.
// With a nil selection, or while some stores may lack the index, it leaves none out.
func backwardsAmong(ctx context.Context, v view, only *pb.Selection, read rangeReader) error {
	if only == nil || !upgrade.Complete(v.caller.roster.config) {
		return backwards(v.Version, v.Version+1, read)
	}
	readBlock := func(last uint64) (more bool, err error) {
		err = backwards(last, last%keys.HistoryBlock+1, func(first, last uint64) (bool, error) {
			enough, err := read(first, last)
			more = err == nil && !enough && first%keys.HistoryBlock == 0
			return enough, err
		})
		return more, err
	}
	// The newest block comes first, since for a busy tenant that saves asking every shard.
	if more, err := readBlock(v.Version); !more {
		return err
	}
	for block, err := range v.Blocks(ctx, only) {
		if err != nil {
			return err
		} else if more, err := readBlock((block+1)*keys.HistoryBlock - 1); !more {
			return err
		}
	}
	return nil
}
