package sandbox

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/worker/sandbox/tempdisk"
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
		"bytes":    `head -c 20M /dev/zero | tee /tmp/a >"$HOME/b"`,
		"names":    `cd /tmp; seq 9000 | xargs touch`,
		"unlinked": `exec 5>/tmp/a; rm /tmp/a; head -c 40M /dev/zero >&5`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runner := newRunner(t, Options{})
			command := shell(script + "; sleep 1000")
			command.Limits = Limits{MemoryBytes: 64 << 20, ScratchBytes: 33 << 20}
			if result, output := run(t, runner, command); !errors.Is(result.ScratchFull, tempdisk.ErrFull) {
				t.Errorf("got %+v and %q", result, output)
			}
			settle(runner)
			if left, _ := filepath.Glob(runner.caches.Dir + "/../scratch/*/*"); len(left) > 0 {
				t.Errorf("%d files are left", len(left))
			}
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
	expect(t, runner, shell("find /tmp ~ -mindepth 1; fallocate -l 1 /tmp/b 2>/dev/null; true"), "")
	settle(runner)
	if kept, _ := filepath.Glob(runner.caches.Dir + "/../scratch/*"); len(kept) > 0 {
		t.Errorf("%q were kept", kept)
	}
}

func TestADeadWorkersTemporaryFilesAreDeleted(t *testing.T) {
	dir := t.TempDir()
	if err := os.MkdirAll(dir+"/1/left", 0o700); err != nil {
		t.Fatal(err)
	}
	if _, err := tempdisk.Open(dir); err != nil {
		t.Fatal(err)
	}
	if left, err := os.ReadDir(dir); len(left) > 0 || err != nil {
		t.Errorf("found %v, %v", left, err)
	}
}
