package sandbox

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/branchyard/branchyard/internal/check/hosttest"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
)

var sleepers = flag.Int("sleepers", 200, "how many commands sleep during BenchmarkCrowd")

// BenchmarkCrowd shows the locks that sandboxes share, and the kernel's work that grows with their number.
func BenchmarkCrowd(b *testing.B) {
	hosttest.NeedMount(b)
	runner, world := newRunner(b, Options{}), branchtest.New(b, nil)
	var turn atomic.Int64
	prepare := func(command *Command) *Command {
		command.Tenant, command.Branch = fmt.Sprint(turn.Add(1)%40), world.Branch(branch.Options{})
		return command
	}
	for range *sleepers {
		defer background(b, runner, prepare(shell("echo; exec sleep 1000")))()
	}
	b.Run("true", func(b *testing.B) {
		b.SetParallelism(8)
		b.RunParallel(func(runs *testing.PB) {
			for runs.Next() {
				if _, err := runner.Run(b.Context(), prepare(&Command{Argv: []string{"/bin/true"}})); err != nil {
					b.Error(err)
				}
			}
		})
		b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "runs/s")
	})
}

// BenchmarkColdCrowd starts commands all at once on a new runner, and lets none end. Give it a count: -benchtime 1000x.
func BenchmarkColdCrowd(b *testing.B) {
	hosttest.NeedMount(b)
	runner, world := newRunner(b, Options{}), branchtest.New(b, nil)
	ctx, stop := context.WithCancel(b.Context())
	var starting, running sync.WaitGroup
	starting.Add(b.N)
	b.ResetTimer()
	for i := range b.N {
		started := sync.OnceFunc(starting.Done)
		command := &Command{
			Argv: []string{"/bin/sleep", "1000"}, Tenant: fmt.Sprint(i % 40), Branch: world.Branch(branch.Options{}),
			Started: func(Probe) { started() },
		}
		running.Go(func() {
			defer started()
			if _, err := runner.Run(ctx, command); err != nil {
				b.Error(err)
			}
		})
	}
	starting.Wait()
	b.StopTimer()
	stop()
	running.Wait()
}
