package sandbox

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/check/hosttest"
	"github.com/branchyard/branchyard/internal/worker/sandbox/tempdisk"
)

// newDeferringRunner returns one that acts as if it had many volumes.
func newDeferringRunner(t *testing.T) *Runner {
	hosttest.NeedLoopDevices(t)
	hosttest.NeedMount(t)
	runner := newRunner(t, Options{})
	runner.disk.DeferFrom = 0
	return runner
}

func shellOf(tenant, script string) *Command {
	command := shell(script)
	command.Tenant = tenant
	return command
}

func TestVolumesAreDeferredOnceThereAreMany(t *testing.T) {
	runner := newDeferringRunner(t)
	runner.disk.DeferFrom = 1
	expect(t, runner, shellOf("first", printTmpType), "ext4")
	expect(t, runner, shellOf("second", printTmpType), "overlay")
	settle(runner)
	runner.pool.evict(func(*sandbox) bool { return true })
	expect(t, runner, shellOf("third", printTmpType), "ext4")
}

func TestAVolumeIsDeferredUntilItsTenantHasUsedOne(t *testing.T) {
	runner := newDeferringRunner(t)
	kill := background(t, runner, shell("echo; sleep 1000"))
	expect(t, runner, shell("! touch /a /home/a 2>/dev/null && ! test -e /missing && ls /home && "+printTmpType), "agent\noverlay")
	if kill(); settle(runner) != 2 {
		t.Fatal("a sandbox was not kept")
	}
	expect(t, runner, shell("touch ~/a; "+printTmpType), "ext4")
	settle(runner)
	expect(t, runner, shell(printTmpType+"; stat -f -c %T /; find /tmp ~ -mindepth 1"), "ext4\ntmpfs")
	expect(t, runner, shellOf("other", printTmpType), "overlay")
}

func TestDeferredVolumesAreApartAndLimited(t *testing.T) {
	runner := newDeferringRunner(t)
	defer background(t, runner, shellOf("red", "echo secret | tee /tmp/a ~/a; sleep 1000"))()
	expect(t, runner, shellOf("green", "find /tmp ~ -mindepth 1; test /tmp/.. -ef /"), "")
	filling := shellOf("blue", `head -c 17M /dev/zero | tee /tmp/a >"$HOME/b"`)
	filling.Limits = Limits{MemoryBytes: 64 << 20, ScratchBytes: 33 << 20}
	refused(t, runner, filling, "No space left")
}

func TestANewLauncherHasANewGate(t *testing.T) {
	runner := newDeferringRunner(t)
	for _, tenant := range []string{"red", "green"} {
		expect(t, runner, shellOf(tenant, printTmpType+"; touch /tmp/a; "+printTmpType), "overlay\next4")
		settle(runner)
		runner.launcher.stop()
	}
}

func TestACommandThatCannotHaveItsDeferredVolumeFailsAlone(t *testing.T) {
	hosttest.NeedLoopDevices(t)
	hosttest.NeedMount(t)
	dir := t.TempDir()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(unix.Mount("disk", dir, "tmpfs", 0, "size=64m"))
	defer unix.Unmount(dir, unix.MNT_DETACH) //nolint:errcheck // TempDir then complains
	runner, err := NewRunner(Options{Dir: dir, Log: slog.New(slog.DiscardHandler)})
	must(err)
	defer runner.Close()
	runner.disk.DeferFrom = 0
	expect(t, runner, shellOf("green", "true"), "")
	filler, err := unix.Open(dir, unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, 0o600)
	must(err)
	for block := make([]byte, 4096); err == nil; {
		_, err = unix.Write(filler, block)
	}
	if result, _ := run(t, runner, shellOf("red", "touch /tmp/a; exit 0")); !errors.Is(result.ScratchFull, tempdisk.ErrFull) {
		t.Errorf("it ended with %+v", result)
	}
	must(unix.Close(filler))
	for _, tenant := range []string{"red", "green"} {
		expect(t, runner, shellOf(tenant, "touch /tmp/b; ls /tmp"), "b")
	}
}

// A killed thread's question is withdrawn. If the kernel took that for a wrong name, it would unmount every sandbox's.
func TestProgramsKilledAtTheGateCostNobodyAVolume(t *testing.T) {
	runner := newDeferringRunner(t)
	output := make(chan string)
	for _, tenant := range []string{"red", "green"} {
		go func() {
			var said strings.Builder
			command := shellOf(tenant, `echo $1 >/tmp/a
				for n in $(seq 100); do while test -e /tmp/a; do :; done & test -e /tmp/a; kill -9 $!; done; cat /tmp/a`)
			command.Argv, command.Stdout = append(command.Argv, tenant), &said
			_, err := runner.Run(t.Context(), command)
			output <- fmt.Sprint(said.String() == tenant+"\n", err)
		}()
	}
	for range 2 {
		if got := <-output; got != "true <nil>" {
			t.Errorf("whether a file was kept, and the error: %s", got)
		}
	}
}
