// Package e2e tests the branchyard binary as its users meet it: real processes, sandboxes and disks.
package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
)

// program is the binary under test.
var program string

// patience only turns a hang into a failure. No test asserts how long anything takes.
const patience = 5 * time.Minute

// clusters bounds how many run at once, since each is ten processes.
var clusters = make(chan struct{}, max(1, runtime.NumCPU()/2))

func TestMain(m *testing.M) { os.Exit(buildAndRun(m)) }

var raceNodes = flag.Bool("race-nodes", false, "build the binary under test with the race detector")

var otherProgram = flag.String("program", "", "test this binary in place of a new build, as to see a test fail on a release")

// needTrueSizes skips a test of how much memory a node takes in the second pass. The race detector multiplies that.
func needTrueSizes(t *testing.T) {
	if *raceNodes {
		t.Skip("this test runs against the binary as it ships")
	}
}

func buildAndRun(m *testing.M) int {
	flag.Parse()
	dir, err := os.MkdirTemp("", "branchyard-e2e-")
	if err == nil {
		defer os.RemoveAll(dir)
		program = filepath.Join(dir, "branchyard")
		build := exec.Command("go", "build", "-o", program, "../cmd/branchyard")
		build.Env, build.Stderr = append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
		if *raceNodes {
			build.Args, build.Env = slices.Insert(build.Args, 2, "-race", "-pgo=off"), nil
		}
		if *otherProgram != "" {
			build = exec.Command("cp", *otherProgram, program)
		}
		err = errors.Join(os.Chmod(dir, 0o755), build.Run())
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "building branchyard:", err)
		return 1
	}
	return m.Run()
}

// A cluster is a local cluster that belongs to one test.
type cluster struct {
	t       *testing.T
	dir     string
	env     []string
	program string
}

// up starts a cluster with the flags of `branchyard up`, and lets the test run beside others.
// A test that calls it must not have subtests that do: a small machine has room for only one cluster.
func up(t *testing.T, flags ...string) *cluster {
	t.Helper()
	t.Parallel()
	takeClusterSlot(t)
	c := newCluster(t)
	c.ok(append([]string{"up"}, flags...)...)
	return c
}

func takeClusterSlot(t *testing.T) {
	clusters <- struct{}{}
	t.Cleanup(func() { <-clusters })
}

// newCluster returns a cluster that has not been started, and stops it after the test.
func newCluster(t *testing.T) *cluster {
	c := &cluster{t: t, dir: t.TempDir(), program: program}
	c.env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "BRANCHYARD_") })
	c.env = append(c.env, "BRANCHYARD_DIR="+c.dir, "XDG_STATE_HOME="+t.TempDir(), "GORACE=atexit_sleep_ms=0")
	t.Cleanup(func() {
		c.try("down")
		logs, _ := filepath.Glob(filepath.Join(c.dir, "logs", "*.log"))
		for _, path := range logs {
			log, _ := os.ReadFile(path)
			if race := bytes.Index(log, []byte("WARNING: DATA RACE")); race >= 0 {
				t.Errorf("%s has a data race:\n%.8000s", filepath.Base(path), log[race:])
			} else if bytes.Contains(log, []byte("\ngoroutine ")) {
				t.Errorf("%s crashed:\n%s", filepath.Base(path), log[:min(len(log), 8000)])
			} else if t.Failed() {
				t.Logf("%s ends:\n%s", filepath.Base(path), log[max(0, len(log)-1500):])
			}
		}
	})
	return c
}

// with returns the same cluster as seen by a subtest.
func (c *cluster) with(t *testing.T) *cluster { return &cluster{t, c.dir, c.env, c.program} }

// as returns the same cluster as seen with a tenant's token.
func (c *cluster) as(tenant string) *cluster {
	token := strings.TrimSpace(c.ok("tenant", "token", tenant))
	return &cluster{c.t, c.dir, append(slices.Clone(c.env), "BRANCHYARD_TOKEN="+token), c.program}
}

// A result is what one command printed, and its exit code.
type result struct {
	stdout, stderr string
	code           int
}

func (c *cluster) command(ctx context.Context, args ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, c.program, args...)
	command.Env = c.env
	return command
}

// try runs branchyard. It may be called from any goroutine.
func (c *cluster) try(args ...string) result {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	var stdout, stderr strings.Builder
	command := c.command(ctx, args...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil || ctx.Err() != nil {
		return result{stdout.String(), fmt.Sprint(stderr.String(), err), -1}
	}
	return result{stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
}

// exits runs branchyard, and fails the test unless it exits with code.
func (c *cluster) exits(code int, args ...string) result {
	c.t.Helper()
	got := c.try(args...)
	if got.code != code {
		c.t.Fatalf("branchyard %q exited %d, want %d\nstdout: %s\nstderr: %s", args, got.code, code, got.stdout, got.stderr)
	}
	return got
}

// ok returns the standard output of a command that must succeed.
func (c *cluster) ok(args ...string) string {
	c.t.Helper()
	return c.exits(0, args...).stdout
}

// prints fails the test unless a command succeeds with exactly this output.
func (c *cluster) prints(want string, args ...string) {
	c.t.Helper()
	if got := c.ok(args...); got != want {
		c.t.Fatalf("branchyard %q printed %q, want %q", args, got, want)
	}
}

// sh runs a shell script as an agent that must commit, and returns its standard output.
func (c *cluster) sh(script string, flags ...string) string {
	c.t.Helper()
	return c.ok(slices.Concat([]string{"run"}, flags, []string{"--", "sh", "-ec", script})...)
}

// run runs a shell script as an agent, and returns its receipt whatever the outcome.
func (c *cluster) run(script string, flags ...string) *api.Receipt {
	c.t.Helper()
	got := c.try(slices.Concat([]string{"run", "--json"}, flags, []string{"--", "sh", "-ec", script})...)
	receipt := &api.Receipt{}
	if err := json.Unmarshal([]byte(got.stdout), receipt); err != nil {
		c.t.Errorf("no receipt for %q: exit %d, %s%s", script, got.code, got.stdout, got.stderr)
	}
	return receipt
}

// receipt waits for a run to end.
func (c *cluster) receipt(id string) *api.Receipt {
	c.t.Helper()
	return decode[*api.Receipt](c.t, c.ok("receipt", id, "--wait", "--json"))
}

// awaitOutput waits until a run has printed text.
func (c *cluster) awaitOutput(id, text string) {
	c.t.Helper()
	eventually(c.t, fmt.Sprintf("run %s prints %q", id, text), func() bool {
		logs := c.try("logs", id)
		return strings.Contains(logs.stdout+logs.stderr, text)
	})
}

type nodeStatus struct {
	Name, Role, State, Dir string
	HTTPAddress            string `json:"http_address"`
	Leader                 bool
	DiskLow                bool `json:"disk_low"`
	PID                    int
}

func (c *cluster) nodes() []nodeStatus {
	c.t.Helper()
	return decode[struct{ Nodes []nodeStatus }](c.t, c.ok("status", "--json")).Nodes
}

func (c *cluster) leader() (leader nodeStatus) {
	c.t.Helper()
	eventually(c.t, "a sequencer leads", func() bool {
		for _, leader = range c.nodes() {
			if leader.Leader {
				return true
			}
		}
		return false
	})
	return leader
}

// put imports files, given as path and content in turn.
func (c *cluster) put(pairs ...string) {
	c.t.Helper()
	c.ok("import", "--overwrite", writeFiles(c.t, pairs...))
}

func (c *cluster) setPolicy(toml string) {
	c.t.Helper()
	c.ok("policy", "set", filepath.Join(writeFiles(c.t, "policy.toml", toml), "policy.toml"))
}

// writeFiles makes a folder of files, given as path and content in turn.
func writeFiles(t *testing.T, pairs ...string) string {
	t.Helper()
	dir := t.TempDir()
	for pair := range slices.Chunk(pairs, 2) {
		path := filepath.Join(dir, pair[0])
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(pair[1]), 0o644)); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func decode[T any](t *testing.T, text string) (value T) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		t.Fatalf("decoding %q: %v", text, err)
	}
	return value
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func contains(t *testing.T, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Fatalf("%q is missing from:\n%s", part, text)
		}
	}
}
