package sandbox

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/base/cgroup"
	"github.com/branchyard/branchyard/internal/check/hosttest"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

func watched(t testing.TB, command *Command) *Command {
	command.Refused = func(err error) { t.Errorf("%q met a limit: %v", command.Argv, err) }
	return command
}

func init() {
	// churn starts threads and processes for ever, and now and then replaces itself from a thread that is not its first.
	roles["churn"] = func([]string) error {
		var starters sync.WaitGroup
		for range 4 {
			starters.Go(func() {
				for range 20 {
					_ = exec.Command("sh", "-c", "echo >>/cache/count").Run() // an exec may end it
				}
				_ = syscall.Exec("/proc/self/exe", os.Args, os.Environ()) // the next one may succeed
			})
		}
		starters.Wait()
		return nil
	}
}

func TestAWatchedProgramGetsItsSignals(t *testing.T) {
	const script = `
		trap 'echo trapped' USR1; kill -USR1 $$
		sleep 99 & state() { cut -d' ' -f3 /proc/$!/stat; }
		kill -STOP $!; until grep -q '^ShdPnd:.0*$' /proc/$!/status && state | grep -qi t; do :; done # the tracer's stops look the same
		kill $!; sleep 0.1; state | grep -qi t && echo stopped
		kill -CONT $!; wait $! 2>/dev/null; echo $?
		kill -STOP 1 2>/dev/null; seq 100000 | head -1`
	expect(t, newRunner(t, Options{}), watched(t, shell(script)), "trapped\nstopped\n143\n1")
}

func TestAWatchedSandboxIsStillThroughoutAPause(t *testing.T) {
	runner := newRunner(t, Options{})
	command := watched(t, shell("branchyard churn"))
	s, err := runner.create(shapeOf(command))
	if err != nil {
		t.Fatal(err)
	}
	defer runner.discard(s)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() {
		if result, err := s.run(ctx, command); err != nil || !result.Killed {
			t.Errorf("it ended with %+v, %v", result, err)
			stop()
		}
	})
	count := func() int {
		lines, _ := os.ReadFile(filepath.Join(s.setup.Cache, "count")) // it may be yet to come
		return len(lines)
	}
	for pauses, last := 0, 0; (pauses < 200 || last < 400) && ctx.Err() == nil; pauses++ {
		err := s.watch.During(func() {
			last = count()
			if time.Sleep(time.Millisecond); count() != last {
				t.Error("a program wrote during a pause")
			}
		})
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Millisecond)
	}
}

// BenchmarkWatching gives what a watch adds to each process that a check starts.
func BenchmarkWatching(b *testing.B) {
	for _, isWatched := range []bool{false, true} {
		b.Run("watched="+strconv.FormatBool(isWatched), func(b *testing.B) {
			command := shell(`for n in $(seq $1); do /bin/true; done`, strconv.Itoa(b.N))
			if isWatched {
				watched(b, command)
			}
			runner := newRunner(b, Options{})
			b.ResetTimer()
			expect(b, runner, command, "")
		})
	}
}

// Version 2 of cgroups counts such a refusal in the tenant's group alone, from Linux 6.11.
func TestACommandHearsOfItsTenantsLimitOnProcesses(t *testing.T) {
	hosttest.NeedCgroups(t)
	runner := newRunner(t, Options{})
	command := shell(`(for n in $(seq 30); do sleep 99 & done) 2>/dev/null; true`)
	if _, err := runner.Groups().Tenant(command.Tenant); err != nil {
		t.Fatal(err)
	}
	for _, top := range runner.Groups().Tops() {
		_ = os.WriteFile(filepath.Join(top, cgroup.FolderName(command.Tenant), "pids.max"), []byte("10"), 0) // one of them has it
	}
	var heard error
	command.Refused = func(err error) { heard = err }
	if expect(t, runner, command, ""); !errors.Is(heard, limits.ErrExceeded) {
		t.Errorf("it heard %v", heard)
	}
}
