// Package gocheck lets a check that is only go commands repeat no more than its change can reach.
//
// The invariant: no code of the workspace's runs beside the go command. That and its tools have a sandbox to themselves,
// so what they make is true of its inputs, and is kept under a key that covers them. Each test binary runs alone, in a new
// sandbox on a branch of its own. Its pass is kept with its seen.Record, and counts only where that holds.
//
// Tests that leave nothing behind end the same way alone as one after another, so the verdict is that of `go test -p 1`.
// If one does leave something, or anything else goes wrong, there is no verdict, and the check runs as it was written.
// Package gotool is the half inside the sandboxes. See journal/checks-by-package.md.
package gocheck

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/excerpt"
	"github.com/branchyard/branchyard/internal/worker/sandbox/buildcache"
	"github.com/branchyard/branchyard/internal/worker/sandbox/gotool"
	"github.com/branchyard/branchyard/internal/worker/seen"
)

// A Check answers the tools of one go sandbox. It is safe for concurrent use.
type Check struct {
	Memory *Memory
	// Sandbox is a digest of all else that the work depends on.
	Sandbox Key
	// Room bounds the bytes of the memory's files, and MostBytes those of one test binary.
	Room, MostBytes int64
	// Checkout is the check's own.
	Checkout *branch.Checkout
	// IsSound reports whether the tools have so far been shown the truth, in the sandbox that the digest stands for.
	IsSound func() bool
	// Waiting is called before a wait for another check. It is nil if this one may not wait.
	Waiting func() (done func())
	// Alone runs a command in a new sandbox, on a branch like the check's. Its record is nil if none can hold all that it did.
	Alone func(context.Context, *Command) (code int, saw *seen.Record, err error)
	// Stop ends the go sandbox.
	Stop func()
	// TestEnv has more variables for the tests.
	TestEnv []string
	// OutlastsFailure is set for a script, which may go on to use what a failed test has left.
	OutlastsFailure bool

	tested, repeated, compiled atomic.Int32
	gaveUp                     atomic.Pointer[error]
}

// A Command runs a test binary. Or else it has Tools, and runs the go command with the check's own variables.
type Command struct {
	Argv, Env []string
	// Cache is a folder to lay over the set-up's.
	Cache          string
	Stdout, Stderr io.Writer
	Tools          func(request [][]byte, in *bufio.Reader, out io.Writer)
}

// Outcome returns how many packages had tests, and for how many an earlier pass stood. An error says why the go
// command's exit code is no verdict.
func (c *Check) Outcome() (tested, repeated int, err error) {
	if why := c.gaveUp.Load(); why != nil {
		err = *why
	}
	return int(c.tested.Load()), int(c.repeated.Load()), err
}

// Avoidable is about the CPU time that a newer set-up would have saved: that of fetching the packages which its cache
// lacks. Someone has to compile those either way.
func (c *Check) Avoidable() time.Duration {
	const fetch = 25 * time.Millisecond
	return time.Duration(c.compiled.Load()) * fetch
}

// Serve answers one request. ctx is the check's.
func (c *Check) Serve(ctx context.Context, request [][]byte, in *bufio.Reader, out io.Writer) {
	tool, words := gotool.Conn{In: in, Out: bufio.NewWriter(out)}, gotool.Words(request)
	err := errors.New("a tool's request is malformed")
	if len(words) == 3 && words[0] == gotool.Output {
		if words[1] == "compile" {
			c.compiled.Add(1)
		}
		err = c.serveOutput(ctx, tool, c.key(words))
	} else if len(words) > 0 && words[0] == gotool.Test {
		if program, ok := gotool.ProgramOf(words[1:]); ok {
			if err = c.serveTest(ctx, tool, program); err != nil {
				err = fmt.Errorf("%s: %w", program.Name, err)
			}
		}
	}
	if err != nil {
		c.GiveUp(err)
	}
}

// GiveUp leaves the check without a verdict.
func (c *Check) GiveUp(why error) {
	if c.gaveUp.CompareAndSwap(nil, &why) {
		c.Stop()
	}
}

func (c *Check) key(inputs ...any) Key {
	return sha256.Sum256(fmt.Appendf(c.Sandbox[:len(c.Sandbox):len(c.Sandbox)], "%q", inputs))
}

func (c *Check) serveOutput(ctx context.Context, tool gotool.Conn, key Key) error {
	var kept *os.File
	found, done := c.Memory.findOrBegin(ctx, key, c.Waiting, func() bool {
		kept = c.Memory.openOutput(key, c.Room)
		return kept != nil
	})
	defer done()
	if found {
		defer kept.Close()
		return cmp.Or(tool.Say(gotool.Have), tool.SendFile(kept))
	} else if err := tool.Say(gotool.Make); err != nil {
		return err
	}
	// If nothing comes, or there is no room for it, the tool still has its own.
	if folder, err := c.receive(tool, "output", c.Room/2); err == nil {
		defer os.RemoveAll(folder)
		if c.IsSound() {
			c.Memory.takeOutput(key, filepath.Join(folder, "output"), c.Room)
		}
	}
	return nil
}

// receive returns a new folder that has a tool's bytes under some name.
func (c *Check) receive(tool gotool.Conn, name string, most int64) (folder string, err error) {
	if folder, err = c.Memory.caches.NewFolder(); err != nil {
		return "", err
	}
	defer func() {
		if err != nil {
			c.Memory.caches.Discard(folder)
		}
	}()
	path := filepath.Join(folder, name)
	if err := buildcache.MakeForAgents(filepath.Dir(path)); err != nil {
		return folder, err
	}
	file, err := os.Create(path)
	if err != nil {
		return folder, err
	}
	_, err = tool.ReceiveBytes(file, most)
	return folder, cmp.Or(err, file.Chmod(0o755), file.Close())
}

// Go repeats a result only with these arguments. The others that a check may have ask for a real run.
var (
	repeatable = regexp.MustCompile(`^-test\.(paniconexit0$|(cpu|parallel|run|skip|short|timeout|failfast|v|fullpath)=)`)
	runsAfresh = regexp.MustCompile(`^-test\.(count|shuffle)=`)
)

func (c *Check) serveTest(ctx context.Context, tool gotool.Conn, program *gotool.Program) error {
	c.tested.Add(1)
	program.Env = append(program.Env, c.TestEnv...)
	t := &test{Check: c, tool: tool, program: program, isRepeatable: true}
	defer t.end()
	for _, argument := range program.Arguments {
		if runsAfresh.MatchString(argument) {
			t.isRepeatable = false
		} else if !repeatable.MatchString(argument) {
			return fmt.Errorf("it is given %q", argument)
		}
	}
	if program.Link != "" && t.find(ctx, program.Link) {
		return t.repeat()
	} else if err := tool.Say(gotool.Make); err != nil {
		return err
	}
	digest, err := tool.Hear()
	if err != nil {
		return errors.New("it could not be linked")
	} else if t.find(ctx, digest[0]) {
		return t.repeat()
	}
	return t.run(ctx)
}

// A test is one request for a package's verdict.
type test struct {
	*Check
	tool         gotool.Conn
	program      *gotool.Program
	isRepeatable bool
	// keys are those under which it has been looked for, and done frees whoever waits for them.
	keys []Key
	done []func()
	// pass is set once one holds on the check's checkout.
	pass *pass
}

// find looks for a pass of the binary that a word stands for.
func (t *test) find(ctx context.Context, binary string) bool {
	if !t.isRepeatable {
		return false
	}
	key := t.key(gotool.Test, binary, t.program.Name, t.program.Dir, t.program.Arguments, gotool.Lasting(t.program.Env))
	var compared []*pass
	found, done := t.Memory.findOrBegin(ctx, key, t.Waiting, func() bool {
		for _, p := range t.Memory.passesOf(key) {
			if slices.Contains(compared, p) {
				continue
			} else if holds, _, _ := p.saw.HoldsOn(t.Checkout); holds { // a branch that has failed says why by itself
				t.pass = p
				return true
			}
			compared = append(compared, p)
		}
		return false
	})
	t.keys, t.done = append(t.keys, key), append(t.done, done)
	return found
}

func (t *test) end() {
	for i, key := range t.keys {
		if t.pass != nil && t.IsSound() {
			t.Memory.addPass(key, t.pass)
		}
		t.done[i]()
	}
}

func (t *test) repeat() error {
	t.repeated.Add(1)
	return cmp.Or(t.tool.Say(gotool.Printed, t.pass.printed), t.tool.Say(gotool.Passed))
}

func (t *test) run(ctx context.Context) error {
	if err := t.tool.Say(gotool.Send); err != nil {
		return err
	}
	cache, err := t.receive(t.tool, filepath.Join(gotool.BinaryFolder, t.program.Name), t.MostBytes)
	if err != nil {
		return err
	}
	defer t.Memory.caches.Discard(cache)
	ctx, cancel := t.tool.UntilHangUp(ctx)
	defer cancel()
	printed, complaint := &relay{to: t.tool}, &excerpt.Excerpt{}
	code, saw, err := t.Alone(ctx, &Command{Argv: t.program.Argv(), Env: t.program.Env, Cache: cache, Stdout: printed, Stderr: complaint})
	mayLeave := code != 0 && !t.OutlastsFailure
	switch {
	case err != nil:
		return err
	case code != 0 && code != gotool.FailedCode && (code != gotool.FailedAndLeftCode || !mayLeave):
		return fmt.Errorf("%.200s", cmp.Or(strings.TrimSpace(complaint.String()), fmt.Sprint("it ended with code ", code)))
	case saw == nil:
		return errors.New("it uses git, the context, counters or mailboxes")
	case !mayLeave && saw.FirstWrite() != "":
		return fmt.Errorf("it changed %q", saw.FirstWrite())
	case !mayLeave && saw.HasTraits():
		return errors.New("it left a hard link, or changed a folder's mode")
	case !mayLeave && HasChangedModules(cache):
		return errors.New("it changed Go's modules")
	}
	if holds, _, err := saw.HoldsOn(t.Checkout); !holds {
		return cmp.Or(err, errors.New("a commit changed what it read"))
	} else if code != 0 {
		return t.tool.Say(gotool.Failed)
	}
	if printed.size <= mostPrinted {
		t.pass = &pass{saw, printed.text.String()}
	}
	return t.tool.Say(gotool.Passed)
}

// mostPrinted bounds the output of a pass that is kept.
const mostPrinted = 1 << 20

// A relay passes a test's output on, and keeps the start.
type relay struct {
	to   gotool.Conn
	text strings.Builder
	size int
}

func (r *relay) Write(p []byte) (int, error) {
	if r.size += len(p); r.size <= mostPrinted {
		r.text.Write(p)
	}
	return len(p), r.to.Say(gotool.Printed, string(p))
}
