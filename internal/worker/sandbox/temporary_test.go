package sandbox

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/check/hosttest"
)

func init() {
	// attributes prints the size of the names of a path's extended attributes.
	roles["attributes"] = func(args []string) error {
		size, _ := unix.Listxattr(args[0], nil)
		println(size)
		return nil
	}
}

func TestTemporaryFilesOnDiskAreLimited(t *testing.T) {
	for name, script := range map[string]string{
		"bytes":     `head -c 17M /dev/zero | tee /tmp/a >"$HOME/b"`,
		"names":     `cd /tmp; seq 9000 | xargs touch`,
		"unlinked":  `exec 5>/tmp/a; rm /tmp/a; head -c 34M /dev/zero >&5`,
		"allocated": `fallocate -l 34M /tmp/a`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runner := newRunner(t, Options{})
			command := shell(script)
			command.Limits = Limits{MemoryBytes: 64 << 20, ScratchBytes: 33 << 20}
			refused(t, runner, command, "No space left")
			settle(runner)
			next := shell("head -c 31M /dev/zero >/tmp/a")
			next.Limits = command.Limits
			expect(t, runner, next, "")
		})
	}
}

func TestAnAccessListOnTmpDoesNotPassToTheNextCommand(t *testing.T) {
	runner := newRunner(t, Options{})
	_, fresh := run(t, runner, shell("branchyard attributes /tmp; branchyard label /tmp"))
	settle(runner)
	expect(t, runner, shell("branchyard attributes /tmp"), fresh)
}

func TestTemporaryFoldersPassOnEmptyAndNotAfterADescriptorMayHaveBeenSent(t *testing.T) {
	runner := newRunner(t, Options{})
	expect(t, runner, shell("touch /tmp/a ~/a; ipcmk -Q >/dev/null"), "")
	settle(runner)
	kill := background(t, runner, shell("touch /tmp/unreported; echo; sleep 1000"))
	runner.launcher.stop() // so init reports nothing
	kill()
	settle(runner)
	const identify = "stat -f -c %i /tmp"
	expect(t, runner, shell("find /tmp ~ -mindepth 1"), "")
	settle(runner)
	_, shared := run(t, runner, shell("fallocate -l 1 /tmp/b 2>/dev/null; "+identify))
	settle(runner)
	if _, next := run(t, runner, shell(identify)); next == shared && runner.disk.Unavailable() == nil {
		t.Errorf("the volume %s was used again", shared)
	}
}

func TestAVolumesOwnRootIsOutOfReach(t *testing.T) {
	expect(t, newRunner(t, Options{}), shell(`test /tmp/.. -ef / && test ~/.. -ef /home && ls -A /tmp`), "")
}

func TestAVolumePassesEmptyToAnotherTenant(t *testing.T) {
	hosttest.NeedLoopDevices(t)
	runner := newRunner(t, Options{})
	const look = `stat -f -c '%i %f %d' /tmp; find /tmp ~ -printf '%p %m\n'`
	_, fresh := run(t, runner, shell(look+"; mkdir /tmp/d; echo secret | tee /tmp/d/a >~/a; chmod 0 ~; ipcmk -Q >/dev/null"))
	if settle(runner) != 0 {
		t.Fatal("the sandbox was kept")
	}
	other := shell(look)
	other.Tenant = "other"
	expect(t, runner, other, fresh)
}
