package mount_test

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// Each script makes typed calls on the file a while other processes use it, and prints how many saw a wrong thing.
func TestTypedCallsAreExactWhileOthersUseTheFile(t *testing.T) {
	const prelude = typedPrelude + `
import mmap
flags = mmap.mmap(-1, 2); children = []
def meanwhile(step, count=1):
    for _ in range(count):
        if (pid := os.fork()) == 0:
            while not flags[0]:
                if step(): flags[1] = 1
            os._exit(0)
        children.append(pid)
def zeros(): return 0 in os.pread(fd, 1 << 16, 0)`
	const ending = `
flags[0] = 1
print(wrong + flags[1] + sum(os.waitpid(pid, 0)[1] for pid in children))`
	for name, script := range map[string]string{
		"reading as it grows": `
fd = opened(6); meanwhile(zeros, 4)
for _ in range(300): typed('append', 'a', 'more')`,
		"reading as it grows and shrinks": `
fd = opened(6); meanwhile(zeros, 4)
for i in range(300): typed('write', 'a', 'x' * (1 + i * 1777 % 9000))`,
		"reading pieces as it shrinks": `
fd = opened(1 << 14); os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_RANDOM)
for page in range(4): meanwhile(lambda: 0 in os.pread(fd, 99, page * 4096))
for i in range(300): typed('write', 'a', 'x' * (9 if i % 2 else 1 << 14))`,
		"appending as it grows": `
fd = opened(6); seen = b''
def follow():
    global seen
    before, seen = seen, os.pread(fd, 1 << 20, 0)
    return not seen.startswith(before)
meanwhile(follow, 3); meanwhile(lambda: os.fstat(fd).st_size < 1 << 16 and os.write(fd, b'z') != 1)
for _ in range(200): typed('append', 'a', 'more')`,
		"appending as it is read": `
fd = opened(6); meanwhile(zeros, 4); meanwhile(lambda: typed('read', 'a'))
for _ in range(3000): os.write(fd, b'z')`,
		"writing to a mapping as it changes": `
fd = opened(101); mapping = mmap.mmap(fd, 0)
meanwhile(lambda: mapping.__setitem__(99, ord('m')))
for i in range(200):
    typed('write', 'a', f'{i:03}'.ljust(100, 'x'))
    wrong += os.pread(fd, 3, 0) != b'%03d' % i`,
	} {
		t.Run(name, func(t *testing.T) {
			if got := run(t, newBranch(t), "python3 - <<'END'"+prelude+script+ending+"\nEND", "python3"); got != "0" {
				t.Errorf("it was wrong %s times", got)
			}
		})
	}
}

// An epoll_wait is one of the few calls that show a pause.
func TestOnlyAFileInUsePausesTheSandbox(t *testing.T) {
	const script = typedPrelude + `
import ctypes, select, time
def interrupted(*words):
    results, poll, (reader, writer) = [], select.epoll(), os.pipe()
    poll.register(reader, select.EPOLLIN)
    wait = ctypes.CDLL(None).epoll_wait
    waiter = threading.Thread(target=lambda: results.append(wait(poll.fileno(), ctypes.create_string_buffer(64), 1, -1)))
    waiter.start()
    while hex(poll.fileno()) not in open(f'/proc/self/task/{waiter.native_id}/syscall').read().split()[1:2]: time.sleep(0.001)
    typed(*words); os.write(writer, b'x'); waiter.join()
    return results == [-1]
os.close(opened(6)); print(interrupted('append', 'a', 'more'))
opened(6); print(interrupted('append', 'd/b', 'more'), interrupted('read', 'a'), interrupted('append', 'a', 'more'))`
	if got := run(t, newBranch(t), "python3 - <<'END'"+script+"\nEND", "python3"); got != "False False False True" {
		t.Errorf("got %q", got)
	}
}

func TestAFileThatStaysOpenThroughARepairIsReadButStillOwed(t *testing.T) {
	w := branchtest.New(t, sample)
	b, rival := w.Branch(branch.Options{}), w.Branch(branch.Options{})
	if err := errors.Join(rival.WriteFile("a", []byte("a longer text")), rival.WriteFile("d/b", nil)); err != nil {
		t.Fatal(err)
	}
	w.Commit(rival)
	judges.Store(b, w)
	run(t, b, `exec 3<a; cat d/b; branchyard typed seal; branchyard typed repair`)
	owed := b.Owed()
	effects, err := b.Seal()
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(owed, []string{"a", "d/b"}) || !slices.Contains(effects.Reads, keys.File("a")) || slices.Contains(effects.Reads, keys.File("d/b")) {
		t.Errorf("it owes %q, and has read %q", owed, slices.Collect(maps.Values(b.Names())))
	}
}

func TestWriteToAMappingAfterSubmittingRulesOutRepair(t *testing.T) {
	const script = typedPrelude + `
import mmap
mapping = mmap.mmap(opened(6), 0); mapping[0] = 1; typed('seal'); mapping[0] = 2`
	w := branchtest.New(t, sample)
	b := w.Branch(branch.Options{})
	run(t, b, "python3 - <<'END'"+script+"\nEND", "python3")
	if _, err := b.Repair(branch.Guard{Judge: w}); !errors.Is(err, branch.ErrCannotRepair) {
		t.Errorf("the repair gave %v", err)
	}
}
