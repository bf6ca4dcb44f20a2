package gocheck

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/worker/sandbox/buildcache"
	"github.com/branchyard/branchyard/internal/worker/sandbox/gotool"
	"github.com/branchyard/branchyard/internal/worker/seen"
)

// In a fixture, a test binary is the name of a file. It passes unless that file, an argument or a variable says "bad".
type fixture struct {
	*testing.T
	memory *Memory
	runs   atomic.Int32
	during func()
}

func newFixture(t *testing.T) *fixture {
	caches, err := buildcache.Open(t.TempDir())
	f := &fixture{T: t, memory: NewMemory(caches), during: func() {}}
	f.must(err)
	return f
}

func (f *fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Error(err)
	}
}

func (f *fixture) checkout(files map[string]string) *branch.Checkout {
	w := branchtest.New(f, files)
	run := w.Branch(branch.Options{})
	_, err := run.Seal()
	f.must(err)
	b, err := run.ForCheck(f.Context(), w, branch.Guard{Judge: w})
	f.must(err)
	checkout, err := branch.NewCheckout(b)
	f.must(err)
	return checkout
}

func (f *fixture) check(files map[string]string) *Check {
	return &Check{
		Memory: f.memory, Room: 1 << 20, MostBytes: 1 << 10, Checkout: f.checkout(files),
		IsSound: func() bool { return true }, Waiting: func() func() { return func() {} }, Stop: func() {},
		Alone: func(_ context.Context, command *Command) (code int, saw *seen.Record, err error) {
			f.runs.Add(1)
			binary, err := os.ReadFile(filepath.Join(command.Cache, gotool.BinaryFolder, "x.test"))
			f.must(err)
			twin := f.checkout(files)
			twin.Observe()
			read, _ := twin.Branch().ReadFile(string(binary))
			fmt.Fprintf(command.Stdout, "%s", read)
			if f.during(); strings.Contains(fmt.Sprint(string(read), command.Argv, command.Env), "bad") {
				code = gotool.FailedCode
			}
			saw, err = seen.Take(twin)
			return code, saw, err
		},
	}
}

func (f *fixture) ask(c *Check, request ...string) (tool gotool.Conn, hangUp func()) {
	near, far := net.Pipe()
	var serving sync.WaitGroup
	serving.Go(func() {
		defer far.Close()
		c.Serve(f.Context(), bytes.Split([]byte(strings.Join(request, "|")), []byte("|")), bufio.NewReader(far), far)
	})
	return gotool.Conn{In: bufio.NewReader(near), Out: bufio.NewWriter(near)}, func() { near.Close(); serving.Wait() }
}

func send(tool gotool.Conn, content string) {
	_ = tool.Say(fmt.Sprint(len(content))) // the server may hang up
	_, _ = tool.Out.WriteString(content)
	_ = tool.Out.Flush()
}

// test returns what the binary printed, and then its verdict.
func (f *fixture) test(c *Check, link, binary, argument, variable string) (said string) {
	tool, hangUp := f.ask(c, gotool.Test, link, "x.test", "/workspace", argument+"\x00", variable+"\x00")
	defer hangUp()
	for {
		switch reply, err := tool.Hear(); {
		case err != nil:
			return said + " none"
		case reply[0] == gotool.Make:
			f.must(tool.Say(binary))
		case reply[0] == gotool.Send:
			send(tool, binary)
		case reply[0] == gotool.Printed:
			said += reply[1]
		default:
			return said + " " + reply[0]
		}
	}
}

// output returns what the worker had. If that is nothing, it hands some content in.
func (f *fixture) output(c *Check, key, content string) string {
	tool, hangUp := f.ask(c, gotool.Output, "compile", key)
	defer hangUp()
	var had strings.Builder
	reply, err := tool.Hear()
	if f.must(err); reply[0] == gotool.Make {
		send(tool, content)
	} else {
		_, err = tool.ReceiveBytes(&had, 1<<30)
		f.must(err)
	}
	return had.String()
}

func TestARepeatedPassIsWhatARunWouldGive(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	draw := func(usual string, others ...string) string {
		if random.IntN(4) > 0 {
			return usual
		}
		return others[random.IntN(len(others))]
	}
	const rounds = 400
	for range rounds {
		files := map[string]string{"a": draw("1", "2", "bad"), "b": draw("1", "2", "bad"), "c": fmt.Sprint(random.Int())}
		binary, argument := draw("a", "b", "absent"), draw("-test.v=true", "-test.run=bad", "-test.count=1")
		link, variable := draw("link-"+binary, "", "other-"+binary), draw(fmt.Sprint("BRANCHYARD_RUN=", random.Int()), "V=bad")
		want, before := files[binary]+" passed", f.runs.Load()
		if strings.Contains(files[binary]+argument+variable, "bad") {
			want = files[binary] + " failed"
		}
		if got := f.test(f.check(files), link, binary, argument, variable); got != want {
			t.Fatalf("%s with %s and %s on %v: got %q, want %q", binary, argument, variable, files, got, want)
		} else if argument == "-test.count=1" && f.runs.Load() == before {
			t.Fatal("-count=1 ran nothing")
		}
	}
	if ran := f.runs.Load(); ran > rounds/2 {
		t.Errorf("%d of %d ran", ran, rounds)
	}
}

func TestChecksThatArriveTogetherRunATestOnce(t *testing.T) {
	const checks = 6
	f := newFixture(t)
	var waiting, all sync.WaitGroup
	waiting.Add(checks - 1)
	f.during = waiting.Wait
	for range checks {
		c := f.check(map[string]string{"a": "1"})
		c.Waiting = func() func() { waiting.Done(); return func() {} }
		all.Go(func() {
			if got := f.test(c, "link", "a", "-test.v=true", ""); got != "1 passed" {
				t.Error(got)
			}
		})
	}
	if all.Wait(); f.runs.Load() != 1 {
		t.Errorf("it ran %d times", f.runs.Load())
	}
}

func TestACheckHasNoVerdictIfATestDoesNotStandAlone(t *testing.T) {
	f := newFixture(t)
	for why, spoil := range map[string]func(c *Check) (binary, argument string){
		"a commit changed what it read": func(c *Check) (string, string) {
			c.Checkout = f.checkout(map[string]string{"a": "bad"})
			return "a", "-test.v=true"
		},
		"it is given":  func(*Check) (string, string) { return "a", "-test.coverprofile=x" },
		"has room for": func(*Check) (string, string) { return strings.Repeat("a", 2000), "-test.v=true" },
	} {
		c, stopped := f.check(map[string]string{"a": "1"}), false
		c.Stop = func() { stopped = true }
		binary, argument := spoil(c)
		said := f.test(c, "link", binary, argument, "")
		if _, _, err := c.Outcome(); !strings.HasSuffix(said, "none") || !stopped || !strings.Contains(fmt.Sprint(err), why) {
			t.Errorf("%s: got %q and %v", why, said, err)
		}
	}
}

func TestOutputsAreKeptWholeSoundAndWithinTheirRoom(t *testing.T) {
	f := newFixture(t)
	c, content := f.check(nil), strings.Repeat("x", 100<<10)

	tool, hangUp := f.ask(c, gotool.Output, "compile", "cut")
	_, err := tool.Hear()
	f.must(err)
	f.must(tool.Say("100"))
	hangUp()
	unsound, other := f.check(nil), f.check(nil)
	unsound.IsSound, other.Sandbox = func() bool { return false }, Key{1}
	f.output(unsound, "unsound", content)
	f.output(other, "other", content)
	for _, key := range []string{"cut", "unsound", "other"} {
		if f.output(c, key, "") != "" {
			t.Errorf("%s was kept", key)
		}
	}

	f.output(c, "busy", content)
	for i := range 50 {
		if f.output(c, fmt.Sprint(i), content); f.output(c, "busy", "") != content {
			t.Fatal("an output that is in use was lost")
		}
	}
	held := func() (bytes int64) {
		f.must(f.memory.caches.Maintain(time.Now()))
		bytes, _ = f.memory.caches.Measure(f.memory.caches.Checks, 0)
		return bytes
	}
	if bytes := held(); bytes > c.Room+16<<10 {
		t.Errorf("%d bytes are held", bytes)
	}
	f.memory.Close()
	if f.output(c, "late", content); held() > 16<<10 {
		t.Errorf("%d bytes are held after the end", held())
	}
}
