package sandbox

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/check/hosttest"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/worker/sandbox/buildcache"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

func init() {
	// "kill init" takes a launcher's id and a number. It kills the launcher's next init at that system call.
	roles["kill init"] = func(args []string) error {
		var launcher, calls int
		if _, err := fmt.Sscan(args[0], &launcher, &calls); err != nil {
			return err
		}
		runtime.LockOSThread()
		if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SEIZE, uintptr(launcher), 0, unix.PTRACE_O_TRACEFORK|unix.PTRACE_O_TRACESYSGOOD, 0, 0); errno != 0 {
			return errno
		}
		fmt.Println("ready")
		init, err := nextChild(launcher)
		if err != nil {
			return err
		}
		return killAtCall(init, calls)
	}
}

// nextChild lets a traced process go once it has forked.
func nextChild(parent int) (int, error) {
	for {
		var status unix.WaitStatus
		if _, err := unix.Wait4(parent, &status, unix.WALL, nil); err != nil {
			return 0, err
		}
		if status.TrapCause() == unix.PTRACE_EVENT_FORK {
			child, err := unix.PtraceGetEventMsg(parent)
			return int(child), errors.Join(err, unix.PtraceDetach(parent))
		}
		if err := unix.PtraceCont(parent, int(status.StopSignal())); err != nil {
			return 0, err
		}
	}
}

func killAtCall(pid, calls int) error {
	for stops := 2 * calls; ; { // one as each call begins, and one as it ends
		var status unix.WaitStatus
		if _, err := unix.Wait4(pid, &status, unix.WALL, nil); err != nil || !status.Stopped() {
			return err
		}
		if status.StopSignal() == unix.SIGTRAP|0x80 {
			if stops--; stops <= 0 {
				return unix.Kill(pid, unix.SIGKILL)
			}
		}
		if err := unix.PtraceSyscall(pid, 0); err != nil {
			return err
		}
	}
}

// A failure makes a sandbox for a command go wrong. The point, from 0 to 1, says how far it gets first.
type failure func(t *testing.T, runner *Runner, command *Command, point float64)

var failures = map[string]failure{
	"init is killed at a system call": func(t *testing.T, runner *Runner, command *Command, point float64) {
		const first, last = 60, 330 // the earlier ones only reset signals, and by the last it has been cleaned
		tracer := exec.Command(os.Args[0], "kill init", fmt.Sprint(runner.launcher.process.Pid, first+int(point*(last-first))))
		tracer.Env = promptExit
		output, err := tracer.StdoutPipe()
		if err = errors.Join(err, tracer.Start()); err != nil {
			t.Fatal(err)
		}
		if line, _ := bufio.NewReader(output).ReadString('\n'); line != "ready\n" {
			t.Fatalf("the tracer said %q", line)
		}
		_, _ = runner.Run(t.Context(), command)
		settle(runner)
		runner.pool.evict(func(s *sandbox) bool { return s.shape == shapeOf(command) })
		_, _ = io.Copy(io.Discard, output)
		_ = tracer.Wait() // it fails if init was gone first
	},
	"memory is short": func(t *testing.T, runner *Runner, command *Command, point float64) {
		command.Limits.MemoryBytes = uint64(8+point*256) << 12
		_, _ = runner.Run(t.Context(), command)
	},
	"descriptors are short": func(t *testing.T, runner *Runner, command *Command, point float64) {
		defer leaveDescriptors(t, int(point*12))()
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond) // it would wait for more
		defer cancel()
		_, _ = runner.Run(ctx, command)
		settle(runner)
	},
	"a check is killed": func(t *testing.T, runner *Runner, command *Command, point float64) {
		command.ColdCache = true
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(point*float64(10*time.Millisecond)))
		defer cancel()
		_, _ = runner.Run(ctx, command)
	},
	"the cache is deleted": func(t *testing.T, runner *Runner, command *Command, point float64) {
		path, err := runner.caches.Shared(command.Tenant)
		if err != nil {
			t.Fatal(err)
		}
		meanwhile(t, runner, command, point, func() { _ = buildcache.Remove(path) })
	},
	"the launcher is killed": func(t *testing.T, runner *Runner, command *Command, point float64) {
		launcher, ended := runner.launcher.process, runner.launcher.ended
		meanwhile(t, runner, command, point, func() { _ = launcher.Kill() })
		<-ended
	},
	"the root is a file": func(t *testing.T, runner *Runner, command *Command, _ float64) {
		command.Rootfs = os.DevNull
		_, _ = runner.Run(t.Context(), command)
	},
	"the program is missing": func(t *testing.T, runner *Runner, command *Command, _ float64) {
		command.Argv = []string{"/missing"}
		_, _ = runner.Run(t.Context(), command)
	},
}

func meanwhile(t *testing.T, runner *Runner, command *Command, point float64, do func()) {
	done := make(chan struct{})
	time.AfterFunc(time.Duration(point*float64(10*time.Millisecond)), func() {
		do()
		close(done)
	})
	_, _ = runner.Run(t.Context(), command)
	<-done
}

// leaveDescriptors lets this process open only so many more files, until restore is called.
func leaveDescriptors(t *testing.T, count int) (restore func()) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	free := make([]int, count+1)
	for i := range free {
		free[i], _ = syscall.Dup(2)
	}
	confine.CloseAll(free...)
	if err = errors.Join(err, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: uint64(free[count]), Max: limit.Max})); err != nil {
		t.Fatal(err)
	}
	return func() {
		if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
			t.Fatal(err)
		}
	}
}

func openDescriptors(t *testing.T) int {
	entries, err := os.ReadDir("/proc/self/fd")
	if err != nil {
		t.Fatal(err)
	}
	return len(entries)
}

func awaitDescriptors(t *testing.T, most int) {
	for deadline := time.Now().Add(30 * time.Second); openDescriptors(t) > most; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d descriptors were left open", openDescriptors(t)-most)
		}
	}
}

func onBranch(t *testing.T, command *Command) *Command {
	command.Branch = branchtest.New(t, nil).Branch(branch.Options{})
	return command
}

func TestASandboxThatFailsHarmsNoLaterOne(t *testing.T) {
	hosttest.NeedMount(t)
	t.Run("none", func(t *testing.T) { // this opens what the process keeps for good
		expect(t, newRunner(t, Options{}), onBranch(t, shell("true")), "")
	})
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // the collector would close a file that was left open
	for name, fail := range failures {
		t.Run(name, func(t *testing.T) {
			runtime.GC()
			before := openDescriptors(t)
			t.Cleanup(func() { awaitDescriptors(t, before) })
			injectFailures(t, newRunner(t, Options{}), fail)
		})
	}
}

func injectFailures(t *testing.T, runner *Runner, fail failure) {
	const trials, seed = 16, 1
	random := rand.New(rand.NewPCG(seed, 0))
	command := func(tenant string) *Command {
		c := shell(`find /tmp/ ~ /dev/shm/ -mindepth 1; echo ok | tee /tmp/a ~/a /dev/shm/a /cache/a`)
		c.Tenant, c.Limits.ScratchBytes = tenant, 8<<30
		return c
	}
	expect(t, runner, command("blue"), "ok")
	for trial := range trials {
		settle(runner)
		runner.pool.evict(func(s *sandbox) bool { return s.shape.tenant == "red" || random.IntN(2) == 0 })
		point, victim := (float64(trial)+random.Float64())/trials, command("red")
		if random.IntN(2) == 0 {
			onBranch(t, victim)
		}
		t.Logf("failing at %.3f", point)
		fail(t, runner, victim, point)
		settle(runner)
		expect(t, runner, command("red"), "ok")
		expect(t, runner, command("blue"), "ok")
	}
}
