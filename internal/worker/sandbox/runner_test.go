package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/check/hosttest"
	"github.com/branchyard/branchyard/internal/worker/sandbox/egress"
)

func init() {
	// dial connects, sends its input, and prints the answer.
	roles["dial"] = func(args []string) error {
		conn, err := net.Dial(args[0], args[1])
		if err != nil {
			return err
		}
		if _, err := io.Copy(conn, os.Stdin); err != nil {
			return err
		}
		_, err = io.Copy(os.Stdout, conn)
		return err
	}
}

func TestStreamsEnvironmentAndExitCode(t *testing.T) {
	t.Setenv("WORKER_SECRET", "leaked")
	command := shell(`cat /dev/stdin; echo "$A $LANG$WORKER_SECRET $1 $PWD" >/dev/stderr; exit 7`, "\xff")
	command.Stdin, command.Env = []byte("input\n"), []string{"A=first", "LANG=C", "A=last"}
	result, output := run(t, newRunner(t, Options{}), command)
	if want := "input\nlast C \xff /workspace"; result.ExitCode != 7 || result.Killed || output != want {
		t.Errorf("got %+v and %q, want exit code 7 and %q", result, output, want)
	}
}

func TestLargeInputNeedNotBeRead(t *testing.T) {
	runner := newRunner(t, Options{})
	for script, want := range map[string]string{"wc -c": "4194304", "true": ""} {
		command := shell(script)
		command.Stdin = bytes.Repeat([]byte("x"), 4<<20)
		expect(t, runner, command, want)
	}
}

func TestBadCommandsCannotStart(t *testing.T) {
	runner := newRunner(t, Options{})
	for reason, argv := range map[string][]string{
		"empty": nil, "no such program": {"missing"}, "permission denied": {"/etc/passwd"},
		"too long": {"true", strings.Repeat("x", 1<<20)}, "invalid argument": {"true", "\x00"},
	} {
		if _, err := runner.Run(t.Context(), &Command{Argv: argv}); !errors.Is(err, ErrCannotStart) || !strings.Contains(err.Error(), reason) {
			t.Errorf("got %v, want ErrCannotStart and %q", err, reason)
		}
	}
}

func TestKillEndsEveryProcess(t *testing.T) {
	runner := newRunner(t, Options{})
	result := background(t, runner, shell(`trap '' TERM; setsid sleep 1000 & echo started; sleep 1000`))()
	if !result.Killed || result.ExitCode != 137 {
		t.Errorf("got %+v", result)
	}
}

func TestSocketReachesTheWorker(t *testing.T) {
	command := shell(`branchyard dial unix "$` + agent.SocketVariable + `"`)
	command.Socket = func(conn io.ReadWriteCloser) { _, _ = io.WriteString(conn, "hello") }
	expect(t, newRunner(t, Options{}), command, "hello")
}

func TestProxyServesOnlyAllowedHosts(t *testing.T) {
	hello := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "from outside") })
	allowed, other := httptest.NewServer(hello), httptest.NewServer(hello)
	defer allowed.Close()
	defer other.Close()
	gate := egress.New(func() []string { return []string{allowed.Listener.Addr().String()} })
	runner := newRunner(t, Options{})
	for server, want := range map[*httptest.Server]string{allowed: "from outside", other: "not among the tenant's allowed hosts"} {
		command := shell(`branchyard dial tcp "${HTTPS_PROXY#http://}"`)
		command.Proxy = gate.Serve
		command.Stdin = []byte("CONNECT " + server.Listener.Addr().String() + " HTTP/1.1\r\n\r\nGET / HTTP/1.0\r\n\r\n")
		if _, output := run(t, runner, command); !strings.Contains(output, want) {
			t.Errorf("got %q, want %q", output, want)
		}
	}
}

func TestManyCommandsAtOnce(t *testing.T) {
	runner := newRunner(t, Options{})
	var all sync.WaitGroup
	for range 3 {
		all.Go(func() {
			for range 100 {
				if result, err := runner.Run(t.Context(), shell("exit 3")); err != nil || result.ExitCode != 3 {
					t.Errorf("got %+v and %v", result, err)
				}
			}
		})
	}
	all.Wait()
}

func TestLauncherIsReplacedAfterItsDeath(t *testing.T) {
	runner := newRunner(t, Options{})
	expect(t, runner, shell("echo one"), "one")
	settle(runner)
	if err := runner.launcher.process.Kill(); err != nil {
		t.Fatal(err)
	}
	if err := longestIdle(runner).init.wait(); err != nil {
		t.Fatal(err)
	}
	expect(t, runner, shell("echo two"), "two")
}

func TestCPUIsChargedToTheTenant(t *testing.T) {
	for _, noCgroups := range []bool{false, true} {
		runner := newRunner(t, Options{NoCgroups: noCgroups})
		if err := runner.Groups().SetWeight("idle", 3); err != nil {
			t.Fatal(err)
		}
		result, _ := run(t, runner, shell(`i=0; while [ $i -lt 20000 ]; do i=$((i+1)); done`))
		if usage := runner.Groups().Usage(); result.CPU <= 0 || usage["test"] < result.CPU/2 || usage["idle"] != 0 {
			t.Errorf("the command used %v, and the tenants %v", result.CPU, usage)
		}
	}
}

// Under cgroup v2, moving a process stops every fork on the machine.
func TestInitIsBornInItsGroup(t *testing.T) {
	hosttest.NeedCgroups(t)
	_, unified := hosttest.OwnGroup("memory")
	if _, _, errno := unix.RawSyscall(unix.SYS_CLONE3, 0, 0, 0); !unified || errno != unix.EINVAL {
		t.Skip("it needs cgroup v2 and clone3")
	}
	runner := newRunner(t, Options{})
	s, err := runner.create(shapeOf(&Command{}))
	if err != nil {
		t.Fatal(err)
	}
	defer runner.discard(s)
	// A second init for the same group is never told to proceed, so it has joined nothing.
	control, err := runner.launcher.launch(&s.setup)
	if err != nil {
		t.Fatal(err)
	}
	defer control.Close()
	_, fds, err := control.Receive(1)
	if err != nil {
		t.Fatal(err)
	}
	second := openProcess(fds[0])
	defer second.Close()
	members, err := os.ReadFile(s.group.Folder() + "/cgroup.procs")
	second.kill()
	if err := errors.Join(err, second.wait()); err != nil || len(strings.Fields(string(members))) != 2 {
		t.Errorf("the group holds %q: %v", members, err)
	}
}

func TestTenantRootfs(t *testing.T) {
	hosttest.NeedSandbox(t)
	rootfs := t.TempDir()
	for _, err := range []error{
		os.Mkdir(filepath.Join(rootfs, "opt"), 0o755), os.WriteFile(filepath.Join(rootfs, "opt/tool"), []byte("#!x"), 0o666),
		os.Symlink("opt/tool", filepath.Join(rootfs, "link")), os.Mkdir(filepath.Join(rootfs, "tmp"), 0o755),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	runner := newRunner(t, Options{})
	shape := shapeOf(&Command{Rootfs: rootfs})
	s, err := runner.create(shape)
	if err != nil {
		t.Fatal(err)
	}
	defer runner.discard(s)
	// The root has no programs to run, so look at it from outside.
	root := fmt.Sprintf("/proc/%d/root", s.initPID)
	if content, err := os.ReadFile(root + "/link"); err != nil || string(content) != "#!x" {
		t.Errorf("the tenant's file reads %q, %v", content, err)
	}
	if err := os.WriteFile(root+"/link", nil, 0); !errors.Is(err, syscall.EROFS) {
		t.Errorf("writing it gives %v", err)
	}
	if _, err := os.Stat(root + "/usr"); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the host's /usr gives %v", err)
	}
	for rootfs, reason := range map[string]string{"/": "must not hold the worker's folder", "relative": "absolute", "/no/such": "no such file"} {
		if _, err := runner.Run(t.Context(), &Command{Argv: []string{"true"}, Rootfs: rootfs}); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("the root %s gives %v, want %q", rootfs, err, reason)
		}
	}
}

func BenchmarkTrue(b *testing.B) {
	runner := newRunner(b, Options{})
	for b.Loop() {
		run(b, runner, &Command{Argv: []string{"true"}})
	}
}

func BenchmarkTemporaryFile(b *testing.B) {
	runner := newRunner(b, Options{})
	for b.Loop() {
		run(b, runner, &Command{Argv: []string{"touch", "/tmp/a"}})
	}
}

func BenchmarkReplacedSandbox(b *testing.B) {
	runner := newRunner(b, Options{})
	for b.Loop() {
		s, err := runner.create(shapeOf(&Command{}))
		if err != nil {
			b.Fatal(err)
		}
		runner.discard(s)
	}
}

// BenchmarkNewSandbox also reports the memory that an init has to itself while the others live.
func BenchmarkNewSandbox(b *testing.B) {
	runner := newRunner(b, Options{})
	var made []*sandbox
	for b.Loop() {
		s, err := runner.create(shapeOf(&Command{}))
		if err != nil {
			b.Fatal(err)
		}
		made = append(made, s)
	}
	var kibibytes int
	for _, s := range made {
		memory, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps_rollup", s.initPID))
		_, rest, _ := strings.Cut(string(memory), "Pss_Anon:")
		var own int
		if _, scanErr := fmt.Sscan(rest, &own); err != nil || scanErr != nil {
			b.Fatal(err, scanErr)
		}
		kibibytes += own
	}
	for _, s := range made {
		runner.discard(s)
	}
	b.ReportMetric(float64(kibibytes)/float64(len(made)), "KiB/init")
}

func TestASleepingCommandIsNotRunnable(t *testing.T) {
	hosttest.NeedCgroups(t)
	runner := newRunner(t, Options{})
	for script, want := range map[string]bool{"echo; sleep 1000": false, "echo; (while :; do :; done) & sleep 1000": true} {
		var runnable func() bool
		command := shell(script)
		command.Started = func(probe Probe) { runnable = func() bool { return probe.Runnable() > 0 } }
		kill := background(t, runner, command)
		for agreed := 0; agreed < 20; time.Sleep(time.Millisecond) { // the test times out if that never happens
			if agreed++; runnable() != want {
				agreed = 0
			}
		}
		kill()
	}
}
