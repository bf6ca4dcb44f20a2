package sandbox

import (
	"flag"
	"fmt"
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
