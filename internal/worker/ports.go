package worker

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/leaderclient"
	"github.com/branchyard/branchyard/internal/worker/branch"
)

// sequencer implements lifecycle.Sequencer. It parses each configuration once.
type sequencer struct {
	*leaderclient.Link
	parsing  sync.Mutex
	settings atomic.Pointer[branch.Settings]
	granted  atomic.Pointer[grant]
}

// A grant is the worker's current lease.
type grant struct {
	incarnation uint64
	ctx         context.Context
}

func newSequencer(l *leaderclient.Link) *sequencer {
	s := &sequencer{Link: l}
	s.settings.Store(&branch.Settings{})
	return s
}

func (s *sequencer) Settings(ctx context.Context, epoch uint64) (*branch.Settings, error) {
	if settings := s.settings.Load(); settings.Epoch >= max(epoch, s.Config().Epoch) {
		return settings, nil
	}
	config, err := s.ConfigAtLeast(ctx, epoch)
	if err != nil {
		return nil, err
	}
	s.parsing.Lock()
	defer s.parsing.Unlock()
	if s.settings.Load().Epoch < config.Epoch {
		s.settings.Store(branch.NewSettings(config))
	}
	return s.settings.Load(), nil
}

// lease returns the worker's incarnation, and a context that ends when that is given up for lost.
func (s *sequencer) lease(patience time.Duration) (uint64, context.Context, error) {
	if current := s.granted.Load(); current != nil && current.ctx.Err() == nil {
		return current.incarnation, current.ctx, nil
	}
	waiting, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	incarnation, ctx, err := s.Lease(waiting)
	if err == nil {
		s.granted.Store(&grant{incarnation, ctx})
	}
	return incarnation, ctx, err
}

// clock implements lifecycle.Clock.
type clock struct{}

func (clock) Now() time.Time                                  { return time.Now() }
func (clock) AfterFunc(d time.Duration, f func()) func() bool { return time.AfterFunc(d, f).Stop }
func (clock) NewLock() sync.Locker                            { return new(sync.Mutex) }
