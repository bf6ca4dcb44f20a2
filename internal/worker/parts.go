package worker

import (
	"context"
	"errors"
	"sync"

	"github.com/branchyard/branchyard/internal/cluster/admission"
	"github.com/branchyard/branchyard/internal/worker/sandbox"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// A withParts probes a check's sandbox together with those that run parts of it. It stops the parts if all of them hold
// more memory than one may.
type withParts struct {
	mostBytes uint64

	mu    sync.Mutex
	whole admission.Probe
	parts map[*part]bool
}

type part struct {
	admission.Probe
	stop func(why error)
}

func (w *withParts) add(p *part) (remove func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.parts[p] = true
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.parts, p)
	}
}

func (w *withParts) Runnable() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	threads := w.whole.Runnable()
	for p := range w.parts {
		threads += p.Runnable()
	}
	return threads
}

func (w *withParts) HeldBytes() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	bytes := w.whole.HeldBytes()
	for p := range w.parts {
		bytes += p.HeldBytes()
	}
	for p := range w.parts {
		if uint64(bytes) > w.mostBytes {
			p.stop(limits.ErrExceeded)
		}
	}
	return bytes
}

// runPart runs a command that the run's latest sandbox has asked for, and waits for.
func (m machine) runPart(ctx context.Context, command *sandbox.Command) (sandbox.Result, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	whole, remove := m.run.sampled.Load().probe.(*withParts), func() {}
	command.Started = func(probe sandbox.Probe) { remove = whole.add(&part{probe, stop}) }
	result, err := m.runner.Run(ctx, command)
	remove()
	result.OutOfMemory = result.OutOfMemory || result.Killed && errors.Is(context.Cause(ctx), limits.ErrExceeded)
	return result, err
}
