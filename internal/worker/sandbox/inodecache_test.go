package sandbox

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/check/hosttest"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func init() {
	roles["scribble"] = func(args []string) error { // through a mapping, with no sync
		fd, err := unix.Open(args[0], unix.O_RDWR, 0)
		if err != nil {
			return err
		}
		mapped, err := unix.Mmap(fd, 0, 1, unix.PROT_WRITE, unix.MAP_SHARED)
		copy(mapped, "x")
		return err
	}
}

const bigSize = 1<<20 + 100

// largeFile is a workspace with one large file, d/big. It counts the reads of its content.
type largeFile struct {
	*branchtest.Workspace
	branch.Snapshot
	sum   string
	reads atomic.Int32
}

func newLargeFile(t *testing.T, letter string, size int) *largeFile {
	content := strings.Repeat(letter, size)
	w := branchtest.New(t, map[string]string{"d/big": content, "small": "small"})
	return &largeFile{Workspace: w, Snapshot: w.At(w.Head()), sum: fmt.Sprintf("%x", sha256.Sum256([]byte(content)))}
}

func (w *largeFile) At(uint64) branch.Snapshot { return w }

func (w *largeFile) ReadRange(ctx context.Context, path string, file *pb.Entry, at int64, length int) ([]byte, error) {
	w.reads.Add(1)
	return w.Snapshot.ReadRange(ctx, path, file, at, length)
}

// command is a script on a new branch. Each connection to its socket is a typed call that rewrites the file.
func (w *largeFile) command(t *testing.T, script string) *Command {
	command := shell(script)
	command.Branch = branch.New(t.Context(), w, branch.Options{Version: w.Head()})
	t.Cleanup(command.Branch.Close)
	command.Socket = func(io.ReadWriteCloser) {
		if err := command.Branch.WriteFile("d/big", []byte(strings.Repeat("t", bigSize))); err != nil {
			t.Error(err)
		}
	}
	return command
}

const sumBig = "sha256sum d/big | cut -c-64"

func TestALargeFileKeepsItsPagesAndIsRecordedAgain(t *testing.T) {
	hosttest.NeedMount(t)
	// The file is over the sixteenth of its limit that an idle sandbox may hold in other ways.
	const size, limit = 33 << 20, 512 << 20
	runner, w := newRunner(t, Options{}), newLargeFile(t, "a", size)
	readsOf := func(script, want string) int32 {
		command := w.command(t, script)
		command.Limits.MemoryBytes = limit
		expect(t, runner, command, want)
		settle(runner)
		effects, err := command.Branch.Seal()
		if err != nil {
			t.Fatal(err)
		}
		if recorded := slices.Contains(effects.Reads, keys.File("d/big")); recorded != (want == w.sum) {
			t.Errorf("after %q, the file counts as read: %v", script, recorded)
		}
		return w.reads.Swap(0)
	}
	for _, script := range []string{sumBig, "(cat small; ls d) >/dev/null; " + sumBig} {
		// A machine that is short of memory takes pages back, so not every command finds all of them.
		for tries := 1; readsOf(script, w.sum) > 0; tries++ {
			if tries == 20 {
				t.Fatalf("%q read the file from the worker every time", script)
			}
			readsOf("ls d", "big")
		}
	}
	w = newLargeFile(t, "b", size)
	readsOf(sumBig, w.sum)
}

func TestNoChangeToALargeFilePassesToTheNextCommand(t *testing.T) {
	hosttest.NeedMount(t)
	const typed = `branchyard dial unix "$BRANCHYARD_SOCKET"; until [ "$(head -c1 d/big)" = t ]; do :; done`
	runner, w := newRunner(t, Options{}), newLargeFile(t, "a", bigSize)
	for _, change := range []string{
		"printf x | dd of=d/big conv=notrunc status=none",
		fmt.Sprintf("truncate -s 5 d/big; truncate -s %d d/big", bigSize),
		"branchyard scribble d/big",
		"ln d/big other; printf x | dd of=other conv=notrunc status=none",
		"mv d e; printf x | dd of=e/big conv=notrunc status=none; mv e d",
		"tr a x <d/big >other; mv other d/big",
		"ln d/big other; chmod 700 d/big; touch -d @5 d/big",
		typed,
		"exec 3<d/big; " + typed,
	} {
		t.Log(change)
		expect(t, runner, w.command(t, "(cat d/big; "+change+"; cat d/big) >/dev/null"), "")
		settle(runner)
		const look = "test $(stat -c %Y d/big) != 5 && echo $(stat -c '%a %h' d/big; " + sumBig + ")"
		expect(t, runner, w.command(t, look), "644 1 "+w.sum)
		settle(runner)
	}
}
