package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
)

const smallCache = 1 << 20

func withSmallCache(script string, args ...string) *Command {
	command := shell(script, args...)
	command.CacheBytes = smallCache
	return command
}

// eventually repeats a command until it exits 0.
func eventually(t *testing.T, runner *Runner, script string) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(20 * time.Millisecond) {
		result, output := run(t, runner, withSmallCache(script))
		if result.ExitCode == 0 {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%q keeps failing: %s", script, output)
		}
	}
}

func TestAFullCacheIsTrimmedForLaterCommandsOnly(t *testing.T) {
	outside := filepath.Join(t.TempDir(), "outside")
	if err := os.WriteFile(outside, nil, 0o644); err != nil {
		t.Fatal(err)
	}
	runner := newRunner(t, Options{})
	expect(t, runner, withSmallCache(`cd /cache; mkdir d; echo kept >d/f; chmod 500 d; mkfifo pipe; ln -s "$1" out`,
		filepath.Dir(outside)), "")
	other := shell("find /cache -mindepth 1 -printf '%P\\n' | sort")
	other.Tenant = "../test"
	expect(t, runner, other, "")

	var live bytes.Buffer
	first := withSmallCache(`cd /cache; head -c 2000000 /dev/zero >big; cat pipe; wc -c <big`)
	first.Stdout = &live
	ended := make(chan error, 1)
	go func() {
		_, err := runner.Run(t.Context(), first)
		ended <- err
	}()
	eventually(t, runner, `test ! -e /cache/pipe && test ! -e /cache/big`)
	expect(t, runner, withSmallCache(`cat /cache/d/f; stat -c '%a %U' /cache/d; readlink /cache/out`), "kept\n500 agent\n"+filepath.Dir(outside))
	pipes, _ := filepath.Glob(filepath.Join(runner.caches.Dir, "tmp/*/pipe"))
	if err := errors.Join(os.WriteFile(pipes[0], []byte("woken\n"), 0), <-ended); err != nil || live.String() != "woken\n2000000\n" {
		t.Errorf("the live command got %q and %v", &live, err)
	}
	// The old folder is deleted now, which must not follow its link.
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if left, _ := filepath.Glob(filepath.Join(runner.caches.Dir, "tmp/*")); len(left) == 0 {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("%v was not deleted", left)
		}
	}
	if _, err := os.Stat(outside); err != nil {
		t.Error(err)
	}
}

// tryColdCaches fails unless each check starts with an empty cache that it can write.
func tryColdCaches(runner *Runner) error {
	for range 2 {
		var output bytes.Buffer
		command := shell("cd /cache; exec 2>&1; ls -A; mkdir d; echo left >d/f; chmod 555 d; cat d/f")
		command.ColdCache, command.Stdout = true, &output
		if _, err := runner.Run(runner.ctx, command); err != nil || output.String() != "left\n" {
			return fmt.Errorf("a check printed %q: %w", &output, err)
		}
	}
	return nil
}

func init() {
	roles["cold caches"] = func(args []string) error {
		runner, err := NewRunner(Options{Dir: args[0], NoCgroups: true})
		if err != nil {
			return err
		}
		return errors.Join(tryColdCaches(runner), runner.Close())
	}
}

func TestACheckStartsWithAnEmptyCache(t *testing.T) {
	runner := newRunner(t, Options{})
	expect(t, runner, shell("echo agent >/cache/agent"), "")
	if err := tryColdCaches(runner); err != nil {
		t.Error(err)
	}
	expect(t, runner, shell("ls /cache"), "agent")
	if os.Geteuid() == 0 {
		worker := asUser(t, &syscall.Credential{Uid: confine.NobodyID, Gid: confine.NobodyID}, "cold caches")
		if output, err := worker.CombinedOutput(); err != nil {
			t.Errorf("under a worker that is not root: %v: %s", err, output)
		}
	}
}
