package sandbox

import (
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

func init() {
	roles["label"] = func(args []string) error { // an access list, which needs no option of the kernel's but the usual one
		const version, owner, group, others = "\x02\x00\x00\x00", "\x01\x00\x07\x00\xff\xff\xff\xff", "\x04\x00\x00\x00\xff\xff\xff\xff", "\x20\x00\x00\x00\xff\xff\xff\xff"
		_ = unix.Setxattr(args[0], "system.posix_acl_default", []byte(version+owner+group+others), 0)
		return os.Chmod(args[0], 0o700) // it counts as a change even where there are no lists
	}
	roles["queue"] = func([]string) error {
		name := []byte("left\x00")
		if _, _, errno := unix.Syscall6(unix.SYS_MQ_OPEN, uintptr(unsafe.Pointer(&name[0])), unix.O_CREAT|unix.O_EXCL, 0o600, 0, 0, 0); errno != 0 {
			return errno
		}
		return nil
	}
}

// scratchID tells one scratch space from the next.
func scratchID(t *testing.T, runner *Runner) string {
	t.Helper()
	if settle(runner) != 1 {
		t.Fatal("the sandbox was not kept")
	}
	s := longestIdle(runner)
	return fmt.Sprintf("%d %p", s.initPID, s.sockets[0])
}

func TestScratchIsRenewedOnlyAfterAChange(t *testing.T) {
	t.Run("in memory", func(t *testing.T) { testRenewal(t, 1<<20) })
	t.Run("on disk", func(t *testing.T) { testRenewal(t, 1<<40) })
}

func testRenewal(t *testing.T, scratchBytes uint64) {
	shell := func(script string) *Command {
		command := shell(script)
		command.Limits.ScratchBytes = scratchBytes
		return command
	}
	runner := newRunner(t, Options{})
	const look = `find /tmp "$HOME" /dev/shm/ "$BRANCHYARD_SOCKET" -newermt 2001-01-01 -printf '%p %m '; branchyard dial unix "$BRANCHYARD_SOCKET"`
	_, fresh := run(t, runner, shell(look))
	// A reset of folders on the disk shows in their times of change.
	identify := func() string {
		id := scratchID(t, runner)
		for _, folder := range confine.TemporaryFolders {
			var status unix.Stat_t
			if err := unix.Stat(longestIdle(runner).root()+folder, &status); err != nil {
				t.Fatal(err)
			}
			id += fmt.Sprint("\n", status.Ctim)
		}
		return id
	}
	renewedSince := func(id string) bool {
		then, now := strings.Split(id, "\n"), strings.Split(identify(), "\n")
		return now[0] != then[0] || now[1] != then[1] && now[2] != then[2] // each change below is to one folder
	}
	for _, change := range []string{
		`touch /tmp/a`, `mkdir "$HOME/a"`, `ln -s a /dev/shm/a`, `touch /tmp/a; rm /tmp/a`, `chmod 0 /tmp`, `touch -d @5 "$HOME"`,
		`chmod 0 "$BRANCHYARD_SOCKET"`, `branchyard label /dev/shm/`,
	} {
		before := identify()
		expect(t, runner, shell(look), fresh)
		if renewedSince(before) {
			t.Fatal("looking at the scratch space had it renewed")
		}
		expect(t, runner, shell(change), "")
		if !renewedSince(before) {
			t.Errorf("the scratch space was kept after %s", change)
		}
	}
}

func TestASandboxWithIPCObjectsIsNotKept(t *testing.T) {
	runner := newRunner(t, Options{})
	for _, leave := range []string{"ipcmk -Q", "ipcmk -S 1", "ipcmk -M 4096", "branchyard queue"} {
		expect(t, runner, shell(leave+" >/dev/null"), "")
		if settle(runner) != 0 {
			t.Fatalf("the sandbox was kept after %s", leave)
		}
	}
}

func TestQueuedConnectionsDoNotReachTheNextCommand(t *testing.T) {
	runner := newRunner(t, Options{})
	first := shell(fmt.Sprint("branchyard hold ", maxConnections+20))
	first.Socket = func(conn io.ReadWriteCloser) { _, _ = io.Copy(io.Discard, conn) }
	background(t, runner, first)()
	before := scratchID(t, runner)
	// The first command's server may have taken them all as it stopped.
	late, err := net.Dial("unix", fmt.Sprintf("/proc/%d/root%s", longestIdle(runner).initPID, confine.SocketPath))
	if err != nil {
		t.Fatal(err)
	}
	defer late.Close()
	if err := longestIdle(runner).clean(); err != nil {
		t.Fatal(err)
	}
	var served atomic.Int32
	second := shell("branchyard hold 1")
	second.Socket = func(io.ReadWriteCloser) { served.Add(1) }
	expect(t, runner, second, "holding")
	if served.Load() != 1 || scratchID(t, runner) != before {
		t.Errorf("the next command in the sandbox was served %d connections, and made one", served.Load())
	}
}

func TestAKilledCommandLeavesItsSandboxForTheNext(t *testing.T) {
	runner := newRunner(t, Options{})
	expect(t, runner, shell("true"), "")
	before := scratchID(t, runner)
	for range 20 {
		background(t, runner, shell(`(sleep 1000 &); echo; exec sleep 1000`))()
		settle(runner)
		background(t, runner, shell(`echo`))() // the order to stop races with its end
		settle(runner)
		expect(t, runner, shell(`(true &); sleep 0.01; echo "$1" | wc -c`, strings.Repeat("x", 9999)), "10000")
		if scratchID(t, runner) != before {
			t.Fatal("the sandbox was replaced")
		}
	}
}
