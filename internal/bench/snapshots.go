package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/checker"
)

// parallelCalls is how many look-ups are in flight at once.
const parallelCalls = 32

// forEach calls visit for each index below count, several at a time, until one fails.
func forEach(ctx context.Context, count int, visit func(ctx context.Context, i int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(parallelCalls)
	for i := 0; i < count && groupContext.Err() == nil; i++ {
		group.Go(func() error { return visit(groupContext, i) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// fetchOutputs asks for the witnesses that did not come with their receipts.
func (b *Bench) fetchOutputs(ctx context.Context, records []*checker.Record) error {
	var lacking []*checker.Record
	for _, record := range records {
		if record.Outcome == api.Committed && !record.Witnessed {
			lacking = append(lacking, record)
		}
	}
	return forEach(ctx, len(lacking), func(ctx context.Context, i int) error {
		var frames []*api.OutputFrame
		_, err := b.Client.Logs(ctx, lacking[i].ID, false, func(frame *api.OutputFrame) { frames = append(frames, frame) })
		readOutput(lacking[i], frames)
		return unlessNotFound(err)
	})
}

func unlessNotFound(err error) error {
	if errors.Is(err, client.ErrNotFound) {
		return nil
	}
	return err
}

// snapshots is a real cluster, as the checker sees it.
type snapshots struct {
	ctx    context.Context
	client *client.Client
}

func (s snapshots) Files(version uint64, visit func(string, []byte)) error {
	_, err := s.client.Walk(s.ctx, &api.ExportRequest{At: &version}, func(path string, file *api.File) error {
		visit(path, file.Data)
		return nil
	})
	return err
}

func (s snapshots) Context(version uint64) (map[string]string, error) {
	entries, err := s.client.ListContext(s.ctx, "", &version)
	values := make(map[string]string, len(entries))
	for _, entry := range entries {
		values[entry.Key] = string(entry.Value)
	}
	return values, err
}

func (s snapshots) Counters(version uint64) (map[string]*big.Int, error) {
	counters, err := s.client.Counters(s.ctx, "", &version)
	values := make(map[string]*big.Int, len(counters))
	for _, counter := range counters {
		value, ok := new(big.Int).SetString(counter.Value, 10)
		if !ok {
			return nil, fmt.Errorf("counter %q is %q, which is not a number", counter.Key, counter.Value)
		}
		values[counter.Key] = value
	}
	return values, err
}

func (s snapshots) Messages(version uint64, mailbox string) ([]string, error) {
	messages, err := s.client.Messages(s.ctx, mailbox, &version)
	texts := make([]string, len(messages))
	for i, message := range messages {
		texts[i] = string(message)
	}
	return texts, err
}

func (s snapshots) Receipts(ids []string) ([]uint64, error) {
	hashes := make([]uint64, len(ids))
	return hashes, forEach(s.ctx, len(ids), func(ctx context.Context, i int) error {
		state, err := s.client.GetRun(ctx, ids[i], false)
		if err == nil {
			hashes[i] = receiptHash(state.Receipt)
		}
		return unlessNotFound(err)
	})
}
