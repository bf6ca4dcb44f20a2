package sandbox

import (
	"fmt"
	"net"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/check/hosttest"
)

func init() {
	// Each of these makes /tmp/a.
	roles["bind-in-tmp"] = func([]string) error {
		_, err := net.Listen("unix", "/tmp/a")
		return err
	}
	roles["create-by-handle"] = func([]string) error {
		folder, _ := unix.Open("/tmp", unix.O_PATH, 0)
		return unix.Mkdirat(folder, "a", 0o700)
	}
	roles["create-by-openat2"] = func([]string) error {
		folder, _ := unix.Openat2(unix.AT_FDCWD, "/tmp", &unix.OpenHow{Flags: unix.O_PATH})
		return unix.Mkdirat(folder, "a", 0o700)
	}
	roles["create-watched"] = func([]string) error {
		events, _ := unix.InotifyInit1(unix.IN_NONBLOCK)
		_, _ = unix.InotifyAddWatch(events, "/tmp", unix.IN_CREATE)
		_ = os.Mkdir("/tmp/a", 0o700)
		var event [64]byte
		if _, err := unix.Read(events, event[:]); err != nil || event[unix.SizeofInotifyEvent] != 'a' {
			return os.ErrNotExist
		}
		return nil
	}
}

const printTmpType = `awk '$2 == "/tmp" { type = $3 } END { print type }' /proc/mounts`

func TestEveryFirstUseOfTheTemporaryFoldersReachesTheVolume(t *testing.T) {
	hosttest.NeedLoopDevices(t)
	runner, deferring := newRunner(t, Options{}), newDeferringRunner(t)
	for i, script := range []string{
		`echo >/tmp/a`, `mkdir /tmp/a`, `mkfifo /tmp/a`, `ln -sT / /tmp/a`, `cd /tmp; echo >a`,
		`echo >/cache/a; cp /cache/a /tmp`, `mkdir -p ~/b/c; mv ~/b /tmp/a`,
		`ln -sT /tmp /dev/shm/link; echo >/dev/shm/link/a`,
		`before=$(stat -c %d:%i /tmp); echo >/tmp/a; test $before = $(stat -c %d:%i /tmp)`,
		`test $(stat -f -c %a /tmp) -gt 1000; echo >/tmp/a`,
		`chmod 755 /tmp; echo >/tmp/a; test $(stat -c %a /tmp) = 755`,
		`test -w /tmp; echo >/tmp/a`, `ls -A /tmp; echo >/tmp/a`,
		`for n in $(seq 20); do echo >>/tmp/a & echo >>~/a & done; wait; test $(cat /tmp/a ~/a | wc -l) = 40`,
		`branchyard bind-in-tmp`, `branchyard create-by-handle`, `branchyard create-by-openat2`,
		`branchyard create-watched`,
	} {
		expect(t, runner, shell("set -e; "+script+"; ls /tmp; "+printTmpType), "a\next4")
		settle(runner)
		runner.pool.evict(func(*sandbox) bool { return true })
		expect(t, deferring, shellOf(fmt.Sprint(i), "set -e; "+printTmpType+"; "+script+"; ls /tmp; "+printTmpType), "overlay\na\next4")
	}
}
