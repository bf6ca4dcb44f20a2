package mount_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/branchyard/branchyard/internal/check/hosttest"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/worker/sandbox"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const doomedVariable = "BRANCHYARD_TEST_DOOMED"

// stalling is a world in which looking up a name that starts with "stall" calls stall.
type stalling struct {
	branch.World
	branch.Snapshot
	stall func()
}

func (s stalling) At(version uint64) branch.Snapshot {
	s.Snapshot = s.World.At(version)
	return s
}

func (s stalling) Lookup(ctx context.Context, paths []string, content bool) ([]*pb.Entry, error) {
	if strings.HasPrefix(paths[0], "stall") {
		s.stall()
	}
	return s.Snapshot.Lookup(ctx, paths, content)
}

// A worker is killed while it holds a program's request, and while it tells the kernel of a change to
// the directory that the request has locked.
func TestWorkerCanDieInTheMiddleOfAnInvalidation(t *testing.T) {
	if dir := os.Getenv(doomedVariable); dir != "" {
		beDoomedWorker(t, dir)
	}
	hosttest.NeedMount(t)
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	worker := exec.Command(os.Args[0], "-test.run", t.Name())
	worker.Env = append(os.Environ(), doomedVariable+"="+t.TempDir(), "TMPDIR="+t.TempDir())
	pipe, err := worker.StdoutPipe()
	if err := errors.Join(err, worker.Start()); err != nil {
		t.Fatal(err)
	}
	if line, err := bufio.NewReader(pipe).ReadString('\n'); line != "stuck\n" {
		t.Errorf("the worker said %q (%v)", line, err)
	}
	if err := worker.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	_ = worker.Wait() // it reports the kill; what matters is that it returns
}

func beDoomedWorker(t *testing.T, dir string) {
	doomed, err := sandbox.NewRunner(sandbox.Options{Dir: dir, NoCgroups: true})
	if err != nil {
		t.Fatal(err)
	}
	var b *branch.Branch
	startWriter := sync.OnceFunc(func() {
		go func() {
			for b.WriteFile("a", nil) == nil {
				runtime.Gosched()
			}
		}()
	})
	b = branch.New(t.Context(), stalling{World: branchtest.New(t, sample), stall: func() {
		if startWriter(); threadIsBlocked() {
			fmt.Println("stuck")
			select {}
		}
	}}, branch.Options{Version: 1})
	_, err = doomed.Run(t.Context(), &sandbox.Command{Argv: []string{"sh", "-c", "for i in $(seq 10000); do test -e stall$i; done"}, Branch: b})
	t.Fatalf("no invalidation ever had to wait (%v)", err)
}

// threadIsBlocked reports whether one of this process's threads is in a wait that no signal ends.
func threadIsBlocked() bool {
	files, _ := filepath.Glob("/proc/self/task/*/status") // the pattern is well formed
	return slices.ContainsFunc(files, func(file string) bool {
		status, _ := os.ReadFile(file) // a thread that has ended is not blocked
		return strings.Contains(string(status), "State:\tD")
	})
}
