package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/bench/checker"
	"github.com/branchyard/branchyard/internal/bench/trace"
)

// parallelCalls is how many look-ups are in flight at once.
const parallelCalls = 128

// forEach calls visit for each index below count, several at a time, until one fails.
func forEach(ctx context.Context, count, atOnce int, visit func(ctx context.Context, i int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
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
	return forEach(ctx, len(lacking), parallelCalls, func(ctx context.Context, i int) error {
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

// snapshots is a real cluster, as the checker sees it. Its final state is read while the checker replays the history.
type snapshots struct {
	ctx    context.Context
	client *client.Client
	// Each of these waits for a read that is under way.
	files    func() ([][]checker.FileHash, error)
	context  func() (map[string]string, error)
	counters map[uint64]func() (map[string]*big.Int, error)
	messages map[mailboxAt]func() ([]string, error)
	asked    chan struct{}
}

type mailboxAt struct {
	name    string
	version uint64
}

// inBackground starts a read, and returns what waits for it.
func inBackground[T any](reads *errgroup.Group, read func() (T, error)) func() (T, error) {
	result := sync.OnceValues(read)
	reads.Go(func() error {
		_, err := result()
		return err
	})
	return result
}

// readInitialState reads what a trace does not reset, before a bounded history can forget it.
func (b *Bench) readInitialState(ctx context.Context, base uint64) error {
	reads := new(errgroup.Group)
	b.initial = &snapshots{ctx: ctx, client: b.Client, counters: map[uint64]func() (map[string]*big.Int, error){}, messages: map[mailboxAt]func() ([]string, error){}}
	b.initial.readTotals(reads, base, b.Source.Header().Tenants)
	return reads.Wait()
}

// readTotals starts to read the counters and the tenants' mailboxes.
func (s *snapshots) readTotals(reads *errgroup.Group, version uint64, tenants []trace.Tenant) {
	s.counters[version] = inBackground(reads, func() (map[string]*big.Int, error) { return s.readCounters(version) })
	for _, tenant := range tenants {
		s.messages[mailboxAt{tenant.ID, version}] = inBackground(reads, func() ([]string, error) { return s.readMessages(version, tenant.ID) })
	}
}

func (b *Bench) readFinalState(ctx context.Context, history *checker.History) (*snapshots, error) {
	if b.initial == nil || b.initial.counters[history.Base] == nil {
		if err := b.readInitialState(ctx, history.Base); err != nil {
			return nil, err
		}
	}
	started, reads := time.Now(), new(errgroup.Group)
	s := &snapshots{ctx: ctx, client: b.Client, asked: make(chan struct{}), counters: maps.Clone(b.initial.counters), messages: maps.Clone(b.initial.messages)}
	s.files = inBackground(reads, func() ([][]checker.FileHash, error) { return b.gatherFiles(ctx, history.Head) })
	s.context = inBackground(reads, func() (map[string]string, error) { return s.readContext(history.Head) })
	s.readTotals(reads, history.Head, b.Source.Header().Tenants)
	go func() {
		select {
		case <-s.asked:
			if reads.Wait() == nil && ctx.Err() == nil {
				b.say("read the final state in %.1f s", time.Since(started).Seconds())
			}
		case <-ctx.Done():
		}
	}()
	return s, nil
}

func (s *snapshots) Files(uint64) ([][]checker.FileHash, error) { return s.files() }

func (s *snapshots) Context(uint64) (map[string]string, error) { return s.context() }

func (s *snapshots) Counters(version uint64) (map[string]*big.Int, error) {
	return s.counters[version]()
}

func (s *snapshots) Messages(version uint64, mailbox string) ([]string, error) {
	if read := s.messages[mailboxAt{mailbox, version}]; read != nil {
		return read()
	}
	return s.readMessages(version, mailbox)
}

func (s *snapshots) File(version uint64, path string) ([]byte, error) {
	return s.client.ReadFile(s.ctx, path, &version)
}

func (s *snapshots) readContext(version uint64) (map[string]string, error) {
	entries, err := s.client.ListContext(s.ctx, "", &version)
	values := make(map[string]string, len(entries))
	for _, entry := range entries {
		values[entry.Key] = string(entry.Value)
	}
	return values, err
}

func (s *snapshots) readCounters(version uint64) (map[string]*big.Int, error) {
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

func (s *snapshots) readMessages(version uint64, mailbox string) ([]string, error) {
	messages, err := s.client.Messages(s.ctx, mailbox, &version)
	texts := make([]string, len(messages))
	for i, message := range messages {
		texts[i] = string(message)
	}
	return texts, err
}

func (s *snapshots) Receipts(ids []string) ([]uint64, error) {
	hashes, abridged := make([]uint64, len(ids)), make([]*api.Receipt, len(ids))
	defer close(s.asked)
	if err := forEach(s.ctx, len(ids), parallelCalls, func(ctx context.Context, i int) error {
		state, err := s.client.GetRun(ctx, ids[i], false)
		if err == nil {
			if hashes[i] = receiptHash(state.Receipt); state.Receipt.GetAbridged() {
				abridged[i] = state.Receipt
			}
		}
		return unlessNotFound(err)
	}); err != nil {
		return nil, err
	}
	status, err := s.client.Status(s.ctx) // afterwards, since the horizon may be moving
	for i, receipt := range abridged {
		if receipt != nil && mayBeAbridged(receipt, status) {
			hashes[i] = abridgedHash(ids[i], receipt)
		}
	}
	return hashes, err
}
