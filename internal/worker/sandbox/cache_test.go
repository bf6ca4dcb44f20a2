package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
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
	expect(t, runner, withSmallCache(`cd "$XDG_CACHE_HOME"; mkdir d; echo kept >d/f; chmod 500 d; mkfifo pipe; ln -s "$1" out`,
		filepath.Dir(outside)), "")
	other := shell("ls -A /cache")
	other.Tenant = "../test"
	expect(t, runner, other, "")

	// The pipe is in both folders, so it can wake the command that has the old one.
	var live bytes.Buffer
	first := withSmallCache(`cd /cache; head -c 2000000 /dev/zero >big; cat pipe; wc -c <big`)
	first.Stdout = &live
	ended := make(chan error, 1)
	go func() {
		_, err := runner.Run(t.Context(), first)
		ended <- err
	}()
	eventually(t, runner, `test "$(stat -c %h /cache/d/f)" = 2 && test ! -e /cache/big`)
	expect(t, runner, withSmallCache(`cat /cache/d/f; stat -c '%a %U' /cache/d; echo woken >/cache/pipe`), "kept\n500 agent")
	if err := <-ended; err != nil || live.String() != "woken\n2000000\n" {
		t.Errorf("the live command got %q and %v", &live, err)
	}
	// The old folder is deleted now, which must not follow its link.
	eventually(t, runner, `test "$(stat -c %h /cache/d/f /cache/out | sort -u)" = 1`)
	if _, err := os.Stat(outside); err != nil {
		t.Error(err)
	}
}

// layered runs a check's script, and returns its output.
func layered(runner *Runner, key, script string, lands bool) (string, error) {
	layer, err := runner.caches.NewLayer("test", 0, key)
	if err != nil {
		return "", err
	}
	var output bytes.Buffer
	command := shell("cd /cache; exec 2>&1; " + script)
	command.Layer, command.Stdout = layer, &output
	_, err = runner.Run(runner.ctx, command)
	layer.Close(lands)
	runner.caches.Close()
	return strings.Join(strings.Fields(output.String()), " "), err
}

// tryLayers fails unless each check starts with exactly what the last landed one of its command left.
func tryLayers(runner *Runner) error {
	const list = `find . -type f | sort | xargs -r grep -H .`
	for _, step := range []struct {
		key, script string
		lands       bool
		want        string
	}{
		{"a", "mkdir d e m; echo 1 | tee d/old e/old m/f gone kept; chmod 555 m; touch -d tomorrow kept", true, "1"},
		{"a", "echo 2 >>kept; rm -r d; chmod 755 m; echo 2 >m/f; cat kept", false, "1 2"},
		{"b", list, true, ""},
		{"a", list + "; touch /tmp/now; find -newer /tmp/now", false, "./d/old:1 ./e/old:1 ./gone:1 ./kept:1 ./m/f:1"},
		{"a", "rm -r d gone; mkdir d; echo 3 | tee d/new e/new; echo 3 >>kept", true, "3"},
		{"a", list + "; stat -c %a m", false, "./d/new:3 ./e/new:3 ./e/old:1 ./kept:1 ./kept:3 ./m/f:1 555"},
	} {
		if got, err := layered(runner, step.key, step.script, step.lands); err != nil || got != step.want {
			return fmt.Errorf("%q gave %q, want %q: %w", step.script, got, step.want, err)
		}
	}
	return nil
}

func init() {
	roles["layers"] = func(args []string) error {
		runner, err := NewRunner(Options{Dir: args[0], NoCgroups: true})
		if err != nil {
			return err
		}
		return errors.Join(tryLayers(runner), runner.Close())
	}
}

func TestACheckGetsOnlyWhatALandedCheckLeft(t *testing.T) {
	runner := newRunner(t, Options{})
	expect(t, runner, shell("echo agent >/cache/agent"), "")
	if err := tryLayers(runner); err != nil {
		t.Error(err)
	}
	expect(t, runner, shell("ls /cache"), "agent")
	if os.Geteuid() == 0 {
		worker := asUser(t, &syscall.Credential{Uid: confine.NobodyID, Gid: confine.NobodyID}, "layers")
		if output, err := worker.CombinedOutput(); err != nil {
			t.Errorf("under a worker that is not root: %v: %s", err, output)
		}
	}
}
