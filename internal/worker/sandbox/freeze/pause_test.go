package freeze

import (
	"bufio"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/check/hosttest"
)

// start runs a Python script under an init, and returns once it has printed a line. It may call mark, which makes a file longer.
func start(t *testing.T, script string) (n *Namespace, marks func() int64, input io.Closer, output *bufio.Reader) {
	t.Helper()
	hosttest.NeedSandbox(t)
	for _, program := range []string{"unshare", "python3"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	const prelude = `
import os, signal, subprocess, sys, threading, time
def mark(): os.write(2, b'.')
def forever(step):
    while True: step()
def spin(step): threading.Thread(target=forever, args=[step], daemon=True).start()
`
	file, err := os.OpenFile(filepath.Join(t.TempDir(), "marks"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	command := exec.CommandContext(t.Context(), "unshare", "--map-root-user", "--pid", "--kill-child", "--mount-proc",
		"sh", "-c", `python3 -uc "$0"; true`, prelude+script)
	command.Stderr = file
	stdin, inErr := command.StdinPipe()
	stdout, outErr := command.StdoutPipe()
	if err := errors.Join(inErr, outErr, command.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = command.Wait(), file.Close() }) // it is killed
	output = bufio.NewReader(stdout)
	if _, err := output.ReadString('\n'); err != nil {
		t.Fatal(err)
	}
	all, _ := numbersIn("/proc")
	for _, pid := range all {
		if _, parent, _ := stateOf(pid); parent == command.Process.Pid {
			n = Under(pid, func(time.Duration) {})
		}
	}
	return n, func() int64 { size, _ := file.Seek(0, io.SeekEnd); return size }, stdin, output
}

func TestNothingRunsDuringAPause(t *testing.T) {
	for name, script := range map[string]string{
		"new threads": `spin(lambda: threading.Thread(target=mark).start())`,
		"vfork":       `for _ in range(3): spin(lambda: os.waitpid(os.posix_spawn('/bin/sh', ['sh', '-c', 'echo >&2'], {}), 0))`,
		"orphans":     `spin(lambda: subprocess.run('(echo >&2 &) &', shell=True))`,
		"exec among threads": `
again = '''
import os, sys, threading, time
for _ in range(8): threading.Thread(target=time.sleep, args=[99]).start()
os.write(2, b'.')
threading.Thread(target=os.execv, args=[sys.executable, [sys.executable, '-Sc', sys.argv[1], sys.argv[1]]]).start()'''
for _ in range(3): subprocess.Popen([sys.executable, '-Sc', again, again])`,
	} {
		t.Run(name, func(t *testing.T) {
			n, marks, _, _ := start(t, script+"\nprint(); sys.stdin.read()")
			for pauses := 0; pauses < 100 || marks() < 100; pauses++ {
				n.mustSearch = pauses%5 == 0
				err := n.During(func() {
					before := marks()
					if time.Sleep(time.Millisecond); marks() != before {
						t.Error("something ran")
					}
				})
				if err != nil {
					t.Fatal(err)
				}
				time.Sleep(time.Duration(pauses%10) * 200 * time.Microsecond)
			}
		})
	}
}

func TestOneProcessGoesOnWhileTheOthersArePaused(t *testing.T) {
	n, marks, input, output := start(t, `
subprocess.Popen(['sh', '-c', 'while :; do /bin/echo >&2; done']); print()
for line in sys.stdin: print()`)
	members, err := n.processes()
	if err != nil {
		t.Fatal(err)
	}
	isInitsChild := func(pid int) bool { _, parent, _ := stateOf(pid); return parent == n.init }
	for range 20 {
		resume, err := n.PauseAllBut(members[slices.IndexFunc(members, isInitsChild)])
		if err != nil {
			t.Fatal(err)
		}
		before := marks()
		if err := n.During(func() {}); err != nil {
			t.Errorf("a pause within it: %v", err)
		}
		_, _ = io.WriteString(input.(io.Writer), "\n")
		if _, err := output.ReadString('\n'); err != nil || marks() != before {
			t.Errorf("the others wrote %d bytes, and the one that was spared answered with %v", marks()-before, err)
		}
		for resume(); marks() == before; {
			time.Sleep(time.Millisecond)
		}
	}
}

func TestPausesLeaveSignalsAndStoppedProcessesAlone(t *testing.T) {
	n, _, input, output := start(t, `
stopped = subprocess.Popen(['sh', '-c', 'kill -STOP $$; echo >&2']); os.waitpid(stopped.pid, os.WUNTRACED)
sleeper = subprocess.Popen(['sleep', '999'])
sent, got = [0], [0]
signal.signal(signal.SIGUSR1, lambda *_: got.__setitem__(0, got[0] + 1))
reader = threading.Thread(target=sys.stdin.read); reader.start(); print()
while reader.is_alive(): sent[0] += 1; signal.raise_signal(signal.SIGUSR1)
print(sent[0] - got[0], os.fstat(2).st_size, os.waitpid(-1, os.WNOHANG | os.WUNTRACED | os.WCONTINUED)[0])`)
	for range 300 {
		if err := n.During(func() {}); err != nil {
			t.Fatal(err)
		}
	}
	input.Close()
	if got, _ := output.ReadString('\n'); got != "0 0 0\n" {
		t.Errorf("lost signals, marks by the stopped process, and a child that changed state: %s", strconv.Quote(got))
	}
}

func TestVforkThatWaitsForAStoppedProcessIsLetThrough(t *testing.T) {
	// The child opens a FIFO before its exec, and the other end is opened only later, by another thread of its parent.
	n, _, _, _ := start(t, `
import ctypes
fifo = os.readlink('/proc/self/fd/2') + '.fifo'; os.mkfifo(fifo)
c, actions = ctypes.CDLL(None), ctypes.create_string_buffer(256)
c.posix_spawn_file_actions_init(actions); c.posix_spawn_file_actions_addopen(actions, 0, fifo.encode(), os.O_RDONLY, 0)
threading.Thread(target=c.posix_spawn, args=[None, b'/bin/true', actions, None, (ctypes.c_char_p * 2)(b'true'), None]).start()
time.sleep(0.1); print(); time.sleep(0.2); open(fifo, 'w'); sys.stdin.read()`)
	called := false
	if err := n.During(func() { called = true }); err != nil || !called {
		t.Errorf("called: %v, with %v", called, err)
	}
}

func TestANamespaceThatHasEndedNeedsNoPause(t *testing.T) {
	n, _, input, output := start(t, "print(); sys.stdin.read()")
	input.Close()
	_, _ = io.Copy(io.Discard, output) // it ends with init's parent
	called := false
	if err := n.During(func() { called = true }); err != nil || !called {
		t.Errorf("called: %v, with %v", called, err)
	}
}

func TestThreadThatCannotBeTracedIsAnError(t *testing.T) {
	n, _, _, _ := start(t, "print(); sys.stdin.read()")
	members, err := n.processes()
	runtime.LockOSThread() // the thread ends with the test, and so lets go
	if err := errors.Join(err, unix.PtraceSeize(members[0])); err != nil {
		t.Fatal(err)
	}
	if err := n.During(func() { t.Error("it was called") }); !errors.Is(err, unix.EPERM) {
		t.Errorf("got %v", err)
	}
}
