package sandbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/check/hosttest"
)

// volumeSwitch returns the file by which ext4 is told to record an error in a sandbox's volume.
func volumeSwitch(t *testing.T, s *sandbox) string {
	var status unix.Stat_t
	if err := unix.Stat(s.root()+"/tmp", &status); err != nil {
		t.Fatal(err)
	}
	device, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(status.Dev), unix.Minor(status.Dev)))
	if err != nil {
		t.Fatal(err)
	}
	return "/sys/fs/ext4/" + filepath.Base(device) + "/trigger_fs_error"
}

func TestAVolumeThatFailsBetweenCommandsIsNotUsedAgain(t *testing.T) {
	hosttest.NeedLoopDevices(t)
	for _, where := range []string{"in an idle sandbox", "as a spare"} {
		t.Run(where, func(t *testing.T) {
			runner := newRunner(t, Options{})
			expect(t, runner, shell("true"), "")
			settle(runner)
			idle := longestIdle(runner)
			trigger := volumeSwitch(t, idle)
			volume, err := os.Open(idle.root() + "/tmp") // so its device cannot pass to a stranger
			if err != nil {
				t.Fatal(err)
			}
			defer volume.Close()
			if where == "as a spare" {
				runner.pool.evict(func(*sandbox) bool { return true })
			}
			if err := os.WriteFile(trigger, []byte("a test"), 0); err != nil {
				t.Fatal(err)
			}
			await(t, "the kernel to count the error", func() bool { return idle.temporary.Check() != nil })
			if result, output := run(t, runner, shell("echo ok >/tmp/a; cat /tmp/a")); result.ScratchFull != nil || output != "ok" {
				t.Errorf("the next command said %q, and ended with %v", output, result.ScratchFull)
			}
		})
	}
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("waited in vain for", what)
		}
	}
}

func TestTheSandboxOfACheckThatWasKilledFirstIsNotKept(t *testing.T) {
	runner := newRunner(t, Options{})
	ctx, kill := context.WithCancel(t.Context())
	ended := make(chan struct{})
	runner.pool.create = func(shape shape) (*sandbox, error) {
		s, err := runner.create(shape)
		if err != nil {
			t.Error(err)
		}
		kill()
		<-ended
		return s, err
	}
	check := shell("true")
	check.ColdCache = true
	result, err := runner.Run(ctx, check)
	if close(ended); err != nil || !result.Killed {
		t.Fatalf("got %+v, %v", result, err)
	}
	await(t, "the sandbox to be discarded", func() bool { return settle(runner) == 0 })
}

func TestALauncherThatLackedDescriptorsOnceServesLaterCommands(t *testing.T) {
	runner := newRunner(t, Options{})
	if err := runner.launcher.start(); err != nil {
		t.Fatal(err)
	}
	pid := runner.launcher.process.Pid
	await(t, "the launcher to serve, for which it ignores SIGCHLD", func() bool {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		_, mask, _ := strings.Cut(string(status), "SigIgn:")
		var ignored uint64
		_, _ = fmt.Sscanf(mask, "%x", &ignored)
		return ignored&(1<<(unix.SIGCHLD-1)) != 0
	})
	var usual unix.Rlimit
	err := unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &usual)
	short := unix.Rlimit{Max: usual.Max}
	for free := false; !free; short.Cur++ { // it has one left, for the request's socket
		_, err := os.Lstat(fmt.Sprintf("/proc/%d/fd/%d", pid, short.Cur))
		free = err != nil
	}
	if err = errors.Join(err, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &short, nil)); err != nil {
		t.Fatal(err)
	}
	command := shell("true")
	command.Limits.ScratchBytes = 1 << 20 // so it has no volume
	if _, err := runner.Run(t.Context(), command); err == nil || !strings.Contains(err.Error(), "too many open files") {
		t.Fatalf("got %v", err)
	}
	if err := unix.Prlimit(pid, unix.RLIMIT_NOFILE, &usual, nil); err != nil {
		t.Fatal(err)
	}
	expect(t, runner, command, "")
}
