package sandbox

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/check/hosttest"
)

// roles are jobs that the test binary does instead of testing, when its first argument names one.
// In a sandbox the binary is on PATH as branchyard.
var roles = map[string]func(args []string) error{}

func TestMain(m *testing.M) {
	hosttest.Main()
	if len(os.Args) < 2 || roles[os.Args[1]] == nil {
		os.Exit(m.Run())
	}
	if err := roles[os.Args[1]](os.Args[2:]); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

func newRunner(t testing.TB, options Options) *Runner {
	t.Helper()
	hosttest.NeedSandbox(t)
	options.Dir, options.Log = t.TempDir(), slog.New(slog.NewTextHandler(t.Output(), nil))
	runner, err := NewRunner(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := runner.Close(); err != nil {
			t.Error(err)
		}
	})
	return runner
}

// promptExit spares a test binary built with -race its second of sleep.
var promptExit = []string{"GORACE=atexit_sleep_ms=0"}

func shell(script string, args ...string) *Command {
	return &Command{Argv: append([]string{"sh", "-c", script, "sh"}, args...), Tenant: "test", Env: promptExit}
}

// run returns a command's result, and its output followed by its errors.
func run(t testing.TB, runner *Runner, command *Command) (Result, string) {
	t.Helper()
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr = &stdout, &stderr
	result, err := runner.Run(t.Context(), command)
	if err != nil {
		t.Fatalf("%v\n%s", err, &stderr)
	}
	return result, strings.TrimSpace(stdout.String() + stderr.String())
}

func expect(t testing.TB, runner *Runner, command *Command, want string) {
	t.Helper()
	if result, output := run(t, runner, command); result.ExitCode != 0 || output != want {
		t.Errorf("%q exited %d with\n%s\nwant\n%s", command.Argv, result.ExitCode, output, want)
	}
}

// refused checks that a command fails, and says why.
func refused(t testing.TB, runner *Runner, command *Command, reason string) {
	t.Helper()
	if result, output := run(t, runner, command); result.ExitCode == 0 || !strings.Contains(output, reason) {
		t.Errorf("%q exited %d with\n%s\nwant a failure with %q", command.Argv, result.ExitCode, output, reason)
	}
}

// background starts a command and waits for its first line. The function that it returns kills it.
func background(t testing.TB, runner *Runner, command *Command) (kill func() Result) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	output, writer := io.Pipe()
	command.Stdout = writer
	results := make(chan Result, 1)
	go func() {
		result, err := runner.Run(ctx, command)
		writer.CloseWithError(err)
		results <- result
	}()
	_, err := bufio.NewReader(output).ReadString('\n')
	output.Close()
	if err != nil {
		cancel()
		t.Fatal(err)
	}
	return func() Result {
		cancel()
		return <-results
	}
}

// settle waits until a finished command's sandbox is back in the pool, and reports how many are there.
func settle(runner *Runner) int {
	runner.pool.busy.Wait()
	runner.pool.mu.Lock()
	defer runner.pool.mu.Unlock()
	return len(runner.pool.idle)
}

func longestIdle(runner *Runner) *sandbox {
	runner.pool.mu.Lock()
	defer runner.pool.mu.Unlock()
	return runner.pool.idle[0]
}
