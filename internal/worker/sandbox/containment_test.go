package sandbox

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/internal/check/hosttest"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

func init() {
	// call makes one system call, whose number and arguments it is given, and prints the errno.
	roles["call"] = func(args []string) error {
		var numbers [4]uintptr
		for i, arg := range args {
			number, err := strconv.Atoi(arg)
			if err != nil {
				return err
			}
			numbers[i] = uintptr(number)
		}
		_, _, errno := syscall.RawSyscall(numbers[0], numbers[1], numbers[2], numbers[3])
		fmt.Println(unix.ErrnoName(errno))
		return nil
	}
	// share fills 200 MiB of System V shared memory, and leaves it behind.
	roles["share"] = func([]string) error {
		id, err := unix.SysvShmGet(unix.IPC_PRIVATE, 200<<20, 0o600)
		if err != nil {
			return err
		}
		segment, err := unix.SysvShmAttach(id, 0, 0)
		if err != nil {
			return err
		}
		return unix.Madvise(segment, unix.MADV_POPULATE_WRITE)
	}
	// hold opens connections to the socket, says so, and waits.
	roles["hold"] = func(args []string) error {
		count, err := strconv.Atoi(args[0])
		var conn net.Conn
		for ; count > 0 && err == nil; count-- {
			if conn, err = net.Dial("unix", confine.SocketPath); err == nil {
				defer conn.Close()
			}
		}
		if err == nil {
			fmt.Println("holding")
			_, err = io.Copy(io.Discard, conn)
		}
		return err
	}
	// worker runs a script in a sandbox, and first prints its init's process id.
	roles["worker"] = func(args []string) error {
		runner, err := NewRunner(Options{Dir: args[0], NoCgroups: true})
		if err != nil {
			return err
		}
		command := shell(args[1])
		command.Stdout, command.Stderr = os.Stdout, os.Stdout
		s, err := runner.create(shapeOf(command))
		if err != nil {
			return err
		}
		fmt.Println(s.initPID)
		_, err = s.run(context.Background(), command)
		return err
	}
}

func call(numbers ...int) *Command {
	command := &Command{Argv: []string{"branchyard", "call"}, Tenant: "test", Env: promptExit}
	for _, number := range numbers {
		command.Argv = append(command.Argv, strconv.Itoa(number))
	}
	return command
}

const privileges = `id -u; grep -E '^(Cap|NoNewPrivs|Seccomp:)' /proc/self/status | cut -f2 | tr -d '\n'`

var noPrivileges = "1000\n" + strings.Repeat("0", 5*16) + "12"

func TestProgramsHaveNoPrivileges(t *testing.T) {
	inheritable, err := syscall.Open(t.TempDir(), syscall.O_RDONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	high, err := unix.FcntlInt(uintptr(inheritable), unix.F_DUPFD, 100)
	if err != nil {
		t.Fatal(err)
	}
	defer confine.CloseAll(inheritable, high)
	runner := newRunner(t, Options{})
	expect(t, runner, shell(privileges), noPrivileges)
	expect(t, runner, shell(`touch /cache/mine; ls /proc/self/fd | tr -d '\n'`), "0123")
	folder, err := runner.caches.Shared("test")
	if err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(filepath.Join(folder, "mine")); err != nil || info.Sys().(*syscall.Stat_t).Uid == 0 {
		t.Errorf("the program's file belongs to the host's root (%v)", err)
	}
}

func TestHostFilesAreOutOfReach(t *testing.T) {
	runner := newRunner(t, Options{})
	secret := filepath.Join(filepath.Dir(runner.caches.Dir), "node.key")
	if err := os.WriteFile(secret, []byte("secret"), 0o644); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{secret, "/proc/1/root" + secret, "/proc/self/root/.." + secret, "/cache/../../node.key"} {
		refused(t, runner, shell(`cat "$1"`, path), "No such file")
	}
	known := append([]string{"/.branchyard", "/cache", "/dev", "/etc", "/proc", "/run", "/tmp", "/workspace"}, confine.SystemFolders...)
	const usual = "/home /media /mnt /opt /root /srv /sys /var"
	known = append(known, strings.Fields(usual)...)
	expect(t, runner, shell("/usr/bin/find "+usual+" -path /sys/fs/cgroup -prune -o -type f -printf '%f\\n' | sort"),
		"online\npossible\npresent")
	_, listing := run(t, runner, shell("ls -A /"))
	for name := range strings.FieldsSeq(listing) {
		if !slices.Contains(known, "/"+name) {
			t.Errorf("the root holds %s", name)
		}
	}
	// The sandbox's /proc covers the launcher's.
	expect(t, runner, shell(`awk '$4 !~ /^ro/ {print $2}' /proc/mounts | sort -u | tr '\n' ' '`), "/cache /dev/pts /home/agent /proc /run /tmp")
	refused(t, runner, shell("touch /workspace/file"), "Read-only")
}

func TestHostSocketsAreOutOfReach(t *testing.T) {
	runner := newRunner(t, Options{})
	for _, address := range [][2]string{{"tcp", "127.0.0.1:0"}, {"unix", fmt.Sprintf("@branchyard-test-%d", os.Getpid())}} {
		listener, err := net.Listen(address[0], address[1])
		if err != nil {
			t.Fatal(err)
		}
		refused(t, runner, shell(`branchyard dial "$@"`, address[0], listener.Addr().String()), "connection refused")
		listener.Close()
	}
	expect(t, runner, shell(`tail -n +2 /proc/net/route; echo "$HTTPS_PROXY"`), "")
}

func TestOtherProcessesAreOutOfReach(t *testing.T) {
	runner := newRunner(t, Options{})
	kill := background(t, runner, shell(`echo private >/tmp/note; echo started; exec sleep 1000`))
	refused(t, runner, shell(`kill -0 "$1"`, strconv.Itoa(os.Getpid())), "No such process")
	expect(t, runner, shell(`ls -A /tmp; for p in /proc/[0-9]*; do read -r name <$p/comm; echo $name; done`), "sh")
	if result := kill(); !result.Killed {
		t.Errorf("the neighbour ended early: %+v", result)
	}
}

func TestInitIsOneThreadThatProgramsCannotDisturb(t *testing.T) {
	runner := newRunner(t, Options{})
	expect(t, runner, shell(`for signal in $(seq 64); do kill -$signal 1; done 2>/dev/null; cat /proc/1/mem /proc/1/syscall 2>/dev/null
		grep -E '^Sig(Blk|Ign)' /proc/self/status | cut -f2 | tr -d '0\n'`), "")
	if settle(runner) != 1 {
		t.Fatal("the sandbox was not kept")
	}
	if threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", longestIdle(runner).initPID)); err != nil || len(threads) != 1 {
		t.Errorf("init has %d threads (%v)", len(threads), err)
	}
}

func TestSystemCallsAreFiltered(t *testing.T) {
	runner := newRunner(t, Options{})
	// Without the filter, each of these would succeed or give another error. None names anything.
	expect(t, runner, call(unix.SYS_UNSHARE, 0), "EPERM")
	expect(t, runner, call(unix.SYS_MOUNT), "EPERM")
	expect(t, runner, call(unix.SYS_UMOUNT2, 0, -1), "EPERM")
	expect(t, runner, call(unix.SYS_CLONE, unix.CLONE_NEWIPC|unix.CLONE_THREAD), "EPERM")
	expect(t, runner, call(unix.SYS_CLONE, unix.CLONE_NEWUSER|unix.CLONE_FS), "EPERM")
	expect(t, runner, call(unix.SYS_CLONE3), "ENOSYS")
	expect(t, runner, call(unix.SYS_PTRACE, unix.PTRACE_PEEKDATA), "EPERM")
	expect(t, runner, call(unix.SYS_IO_URING_SETUP), "EPERM")
	expect(t, runner, call(unix.SYS_KEYCTL, -1), "EPERM")
	expect(t, runner, call(unix.SYS_PRLIMIT64, 1<<30), "EPERM")
	expect(t, runner, call(unix.SYS_SOCKET, unix.AF_PACKET, unix.SOCK_RAW), "EAFNOSUPPORT")
	expect(t, runner, call(unix.SYS_SOCKET, unix.AF_INET, unix.SOCK_STREAM), "")
}

func TestProcessesAreLimited(t *testing.T) {
	for _, noCgroups := range []bool{false, true} {
		runner := newRunner(t, Options{NoCgroups: noCgroups})
		command := shell(`for i in $(seq 100); do sleep 1000 & done`)
		command.Limits.Processes = 20
		if result, output := run(t, runner, command); result.ExitCode == 0 || !strings.Contains(output, "fork") {
			t.Errorf("100 processes gave %+v and %q", result, output)
		}
		command.Argv[2] = `for i in $(seq 15); do sleep 1000 & done`
		expect(t, runner, command, "")
	}
}

func TestMemoryIsLimited(t *testing.T) {
	hog := func(megabytes int) *Command {
		command := shell(`dd if=/dev/zero of=/dev/null count=1 status=none bs="$1"M`, strconv.Itoa(megabytes))
		command.Limits.MemoryBytes = 128 << 20
		return command
	}
	refused(t, newRunner(t, Options{NoCgroups: true}), hog(256), "memory")

	hosttest.NeedCgroups(t)
	runner := newRunner(t, Options{})
	if result, _ := run(t, runner, hog(256)); !result.OutOfMemory {
		t.Errorf("got %+v", result)
	}
	settle(runner)
	if result, _ := run(t, runner, hog(32)); result.OutOfMemory || result.ExitCode != 0 {
		t.Errorf("the next command got %+v", result)
	}
}

func TestASandboxThatHasNoRoomIsOutOfMemory(t *testing.T) {
	runner := newRunner(t, Options{})
	runner.pool.create = func(shape) (*sandbox, error) { return nil, &os.PathError{Op: "mkdir", Err: syscall.ENOMEM} }
	if result, _ := run(t, runner, shell("true")); !result.OutOfMemory {
		t.Errorf("got %+v", result)
	}
}

func TestProgramsCannotHideFromTheKernelWhenMemoryRunsOut(t *testing.T) {
	expect(t, newRunner(t, Options{}), shell(`for f in oom_score_adj oom_adj; do (echo 0 >/proc/$$/$f) 2>/dev/null; done
		cat /proc/$$/oom_score_adj >/dev/stdout`), "1000")
}

// The kernel frees an IPC namespace some time after its last process has gone.
func TestSharedMemoryDoesNotCountAgainstTheNextCommand(t *testing.T) {
	hosttest.NeedCgroups(t)
	runner := newRunner(t, Options{})
	for range 10 {
		for _, script := range []string{"branchyard share", "dd if=/dev/zero of=/dev/null count=1 status=none bs=128M"} {
			command := shell(script)
			command.Limits.MemoryBytes = 256 << 20
			expect(t, runner, command, "")
			settle(runner)
		}
	}
}

func TestScratchIsLimited(t *testing.T) {
	runner := newRunner(t, Options{})
	for _, script := range []string{
		`for d in /tmp "$HOME" /dev/shm; do head -c 400000 /dev/zero >"$d/f" || exit; done`,
		`cd /tmp; seq 1000 | xargs touch`,
	} {
		command := shell(script)
		command.Limits.ScratchBytes = 1 << 20
		refused(t, runner, command, "No space left")
	}
}

func TestNothingPassesToTheNextCommand(t *testing.T) {
	runner := newRunner(t, Options{})
	expect(t, runner, shell(`
		touch /tmp/a "$HOME/a" /dev/shm/a; chmod 0 /tmp "$HOME"; ulimit -n 20; umask 777
		setsid sleep 1000 &`), "")
	if settle(runner) != 1 {
		t.Fatal("the sandbox was not kept")
	}
	expect(t, runner, shell(`
		find /tmp "$HOME" /dev/shm/ -mindepth 1; umask; test "$(ulimit -n)" -gt 20 || echo limited
		for p in /proc/[0-9]*; do read -r name <$p/comm; echo $name; done`), "0022\nsh")
	if settle(runner) != 1 {
		t.Fatal("the sandbox was not used again")
	}
	refused(t, runner, shell("branchyard dial tcp 127.0.0.1:9"), "connection refused")
	if settle(runner) != 0 {
		t.Error("a sandbox whose network was used was kept")
	}
}

// asUser returns the test binary in a role, whose first argument is a folder of its own.
func asUser(t *testing.T, user *syscall.Credential, role string, args ...string) *exec.Cmd {
	t.Helper()
	hosttest.NeedSandboxAs(t, user)
	// The folder and the binary must be open to that user.
	dir, err := os.MkdirTemp("", "branchyard-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	binary, err := os.ReadFile("/proc/self/exe")
	if err := errors.Join(err, os.Chmod(dir, 0o777), os.WriteFile(dir+"/worker", binary, 0o755)); err != nil {
		t.Fatal(err)
	}
	worker := exec.Command(dir+"/worker", append([]string{role, dir}, args...)...)
	worker.SysProcAttr = &syscall.SysProcAttr{Credential: user}
	return worker
}

// startWorker runs a script under a worker that is another process. It returns the sandbox's init and output.
func startWorker(t *testing.T, user *syscall.Credential, script string) (*exec.Cmd, int, *bufio.Reader) {
	t.Helper()
	worker := asUser(t, user, "worker", script)
	pipe, err := worker.StdoutPipe()
	if err := errors.Join(err, worker.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = worker.Process.Kill(), worker.Wait() })
	output := bufio.NewReader(pipe)
	line, _ := output.ReadString('\n')
	initPID, err := strconv.Atoi(strings.TrimSpace(line))
	if err != nil {
		t.Fatal(line)
	}
	return worker, initPID, output
}

func TestSandboxDiesWithItsWorker(t *testing.T) {
	worker, initPID, output := startWorker(t, nil, `setsid sleep 1000 & echo started; sleep 1000`)
	if _, err := output.ReadString('\n'); err != nil {
		t.Fatal(err)
	}
	pidfd, err := unix.PidfdOpen(initPID, 0)
	if err != nil {
		t.Fatal(err)
	}
	sandboxInit := openProcess(pidfd)
	defer sandboxInit.Close()
	if err := errors.Join(worker.Process.Kill(), sandboxInit.wait()); err != nil {
		t.Fatal(err)
	}
	if mounts, err := os.ReadFile("/proc/self/mounts"); err != nil || strings.Contains(string(mounts), "branchyard") {
		t.Errorf("mounts are left (%v):\n%s", err, mounts)
	}
}

func TestWorkerNeedNotBeRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("every other test shows it")
	}
	user := &syscall.Credential{Uid: confine.NobodyID, Gid: confine.NobodyID}
	_, _, output := startWorker(t, user, privileges+`; touch /tmp/a /cache/a; ls /proc/1 2>/dev/null`)
	if got, err := io.ReadAll(output); err != nil || string(got) != noPrivileges {
		t.Errorf("got %q and %v, want %q", got, err, noPrivileges)
	}
}

func TestConnectionsAreBounded(t *testing.T) {
	var mu sync.Mutex
	var open, most int
	full := make(chan struct{})
	command := shell("branchyard hold " + strconv.Itoa(maxConnections+20))
	command.Socket = func(conn io.ReadWriteCloser) {
		mu.Lock()
		if open++; open > most {
			if most = open; most == maxConnections {
				close(full)
			}
		}
		mu.Unlock()
		_, _ = io.Copy(io.Discard, conn)
		mu.Lock()
		open--
		mu.Unlock()
	}
	kill := background(t, newRunner(t, Options{}), command)
	<-full
	kill()
	if most != maxConnections || open != 0 {
		t.Errorf("%d were served at once, and %d after the end", most, open)
	}
}
