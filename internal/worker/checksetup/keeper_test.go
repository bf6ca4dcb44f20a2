package checksetup

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/worker/sandbox/buildcache"
)

// A fixture's steps copy go.sum to the cache, as a file of 100 KiB.
type fixture struct {
	*testing.T
	keeper *Keeper
	runs   atomic.Int32
	during func() error
}

func newFixture(t *testing.T) *fixture {
	caches, err := buildcache.Open(t.TempDir())
	f := &fixture{T: t, keeper: &Keeper{Caches: caches}, during: func() error { return nil }}
	f.must(err)
	return f
}

func (f *fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Error(err)
	}
}

func (f *fixture) place(content string) Place {
	w := branchtest.New(f, map[string]string{"go.sum": content})
	run := w.Branch(branch.Options{})
	_, err := run.Seal()
	f.must(err)
	b, err := run.ForCheck(f.Context(), w, branch.Guard{Judge: w})
	f.must(err)
	checkout, err := branch.NewCheckout(b)
	f.must(err)
	return Place{checkout, func(_ []string, cache string) (time.Duration, error) {
		f.runs.Add(1)
		read, err := b.ReadFile("go.sum")
		return time.Second, errors.Join(err, os.WriteFile(cache+"/go-mod", fmt.Appendf(nil, "%-102400s", read), 0o600), f.during())
	}}
}

func (f *fixture) step(tenant, command, content string) *Step {
	return &Step{
		Tenant: tenant, Argv: []string{"sh", "-c", command}, Limit: 350 << 10, Place: f.place(content),
		Sandbox: func() [sha256.Size]byte { return [sha256.Size]byte{} },
		Apart:   func(use func(Place) error) error { return use(f.place(content)) },
		Waiting: func() func() { return func() {} },
	}
}

// check reports whether the step ran for a check that takes a second.
func (f *fixture) check(step *Step) (ran bool) {
	f.Helper()
	before := f.runs.Load()
	result, err := f.keeper.Prepare(f.Context(), step)
	if f.must(err); err != nil {
		return false
	}
	defer step.Checkout.Branch().Close()
	defer result.Release(time.Second)
	f.must(f.keeper.Caches.Maintain(time.Now()))
	want, _ := step.Checkout.Branch().ReadFile("go.sum")
	if got, _ := os.ReadFile(result.Cache + "/go-mod"); strings.TrimSpace(string(got)) != string(want) {
		f.Errorf("a check of %q got the cache of %.10q", want, got)
	}
	return f.runs.Load() > before
}

// series checks each letter as a content, and puts those for which the step ran in upper case.
func (f *fixture) series(tenant, command, want string) {
	f.Helper()
	got := ""
	for _, content := range strings.Split(strings.ToLower(want), "") {
		if f.check(f.step(tenant, command, content)) {
			content = strings.ToUpper(content)
		}
		got += content
	}
	if got != want {
		f.Errorf("%s: got %s, want %s", tenant, got, want)
	}
}

func TestATenantsResultsPushOutOnlyItsOwn(t *testing.T) {
	f := newFixture(t)
	f.series("blue", "make", "Aa")
	f.series("red", "make", "ABCaDaB"+"EFGHIJ")
	f.series("blue", "make", "a")
	f.series("blue", "make all", "A")
	f.must(f.keeper.Caches.Maintain(time.Now()))
	if held, _ := filepath.Glob(f.keeper.Caches.Checks + "/*/go-mod"); len(held) != 2+3 {
		t.Errorf("%d results are on the disk", len(held))
	}
	f.must(os.RemoveAll(f.keeper.Caches.Dir))
	f.series("blue", "make", "a")
	f.keeper.FitIn(150 << 10)
	f.series("blue", "make", "a")
	f.series("red", "make", "J")
}

func TestWhatFailedOrIsTooLargeIsNotKept(t *testing.T) {
	f := newFixture(t)
	small := f.step("red", "make", "a")
	small.Limit = 1 << 10
	f.check(small)
	f.during = func() error { return Exited{errors.New("1"), 1} }
	if _, err := f.keeper.Prepare(t.Context(), f.step("red", "make", "a")); err == nil {
		t.Error("a failed step gave a result")
	}
	f.during = func() error { return nil }
	f.series("red", "make", "Aa")
}

func TestChecksThatSeeTheSameWaitForOneStep(t *testing.T) {
	const checks = 8
	f := newFixture(t)
	var waiting, all sync.WaitGroup
	waiting.Add(checks - 1)
	f.during = func() error { waiting.Wait(); return nil }
	for i := range checks {
		step, arrive := f.step("red", "make", fmt.Sprint(i%2)), sync.OnceFunc(waiting.Done)
		step.Waiting = func() func() { arrive(); return func() {} }
		all.Go(func() {
			result, err := f.keeper.Prepare(t.Context(), step)
			f.must(err)
			result.Release(0)
		})
	}
	if all.Wait(); f.runs.Load() != 2 {
		t.Errorf("%d steps ran for two contents", f.runs.Load())
	}
}

func TestGoIsRenewedAsChecksUseCPU(t *testing.T) {
	newFixture(t).series("red", "go build ./...", "AAaaaaaaaAaBa")
}

func TestOnlyAStepThatRunsNoCodeCountsAsCompiling(t *testing.T) {
	for step, want := range map[string]string{
		"go build ./...":              "go build -buildvcs=false -o=/dev/null ./...",
		"go test -race -run '^$' ./a": "go test -exec=/bin/true -race -run NO-TESTS ./a",
		"go mod download && CGO_ENABLED=0 go test -c -o /tmp/out/ -tags a,b ./...\n": "CGO_ENABLED=0 go test -buildvcs=false -c -o /tmp/out/",
	} {
		if command, ok := compileOnly([]string{"sh", "-c", step}); !ok || !strings.Contains(strings.Join(command, " "), want) {
			t.Errorf("%q became %q, %v", step, command, ok)
		}
	}
	for _, step := range []string{
		"", "go mod download", "go test ./...", "go test -run X ./...", "go test -c ./a", "go build ./cmd/x", "go vet ./...", "go run ./...",
		"go generate ./...", "go build -o /cache/x ./...", "go build -o /tmp/../cache/x ./...", "go build -toolexec=./x ./...",
		"go build --toolexec ./x ./...", "go test -exec ./x ./...", "go test -run=^$ -exec=./x ./...", "go build ./... && ./x", "go build ./... | ./x",
		"go build $(./x)/...", "go build ./... >/cache/x", "GOFLAGS=-toolexec=./x go build ./...", "PATH=. go build ./...", "./go build ./...",
		"go build -mod=mod ./...", "go build -overlay x ./...", "go test -run '^$' -bench . ./...", "go build ./... & ./x",
	} {
		if command, ok := compileOnly([]string{"sh", "-c", step}); ok {
			t.Errorf("%q became %q", step, command)
		}
	}
}

func TestEachCheckHasAPlainCopyOfWhatTheStepLeft(t *testing.T) {
	const script = `mkdir -p site/deep locked; echo one >site/a; ln site/a b; ln -s site/a link; chmod 4750 b; touch -hd 2001-01-01 b link site; chmod 500 locked`
	const use = `find . -printf '%p %y %m %n %l %TY\n' | sort; mv site moved; echo two >>moved/a; cat b`
	f, said := newFixture(t), map[string]bool{}
	for range 3 {
		step := f.step("red", "make", "a")
		step.Run = func(_ []string, cache string) (time.Duration, error) {
			f.runs.Add(1)
			return 0, exec.Command("sh", "-ec", "cd $0; "+script, cache).Run()
		}
		result, err := f.keeper.Prepare(t.Context(), step)
		f.must(err)
		output, err := exec.Command("sh", "-ec", "cd $0; "+use, result.Cache).Output()
		f.must(err)
		said[string(output)] = true
	}
	if len(said) != 1 || f.runs.Load() != 1 {
		t.Errorf("after %d steps, the checks found %v", f.runs.Load(), said)
	}
}

func TestARootHasANewStateAfterAnyChange(t *testing.T) {
	k, root := &Keeper{}, t.TempDir()
	stateAfter := func(script string) uint64 {
		err := exec.Command("sh", "-ec", "cd $0; "+script, root).Run()
		state, stateErr := k.RootState(root)
		if err := errors.Join(err, stateErr); err != nil {
			t.Fatal(err)
		}
		return state
	}
	before := stateAfter("mkdir -p usr/bin tmp; echo 1 >usr/bin/tool; ln usr/bin/tool tmp/link")
	for _, change := range []string{"echo 2 >usr/bin/tool", "echo 3 >tmp/link", "chmod +x usr/bin/tool", "mkdir usr/lib", "ln -s a usr/lib/b", "mv usr/bin/tool usr", "rm usr/tool"} {
		if stateAfter("cat usr/*/* usr/tool >tmp/read 2>&1 || :") != before {
			t.Errorf("before `%s`, reading changed the state", change)
		}
		after := stateAfter(change)
		if after == before {
			t.Errorf("`%s` went unnoticed", change)
		}
		before = after
	}
}

func TestGoStartsAfreshWhenItsModulesChangeOrAreMissing(t *testing.T) {
	f := newFixture(t)
	for i, want := range []struct {
		sum             string
		isSeeded, lacks bool
	}{{"a", false, false}, {"a", true, true}, {"a", true, false}, {"b", false, false}} {
		step, ran := f.step("red", "go build ./...", want.sum), false
		step.Apart = func(use func(Place) error) error {
			return use(Place{f.place(want.sum).Checkout, func(_ []string, cache string) (time.Duration, error) {
				if ran = true; (os.Mkdir(cache+"/go-build", 0o700) != nil) != want.isSeeded {
					t.Errorf("step %d starts from earlier builds: %v", i, !want.isSeeded)
				}
				if want.lacks {
					return time.Hour, os.WriteFile(filepath.Join(cache, lackingMark), nil, 0o600)
				}
				return 0, nil
			}})
		}
		result, err := f.keeper.Prepare(t.Context(), step)
		if f.must(err); !ran {
			t.Errorf("step %d did not run", i)
		}
		result.Release(0)
	}
}

func TestCopiesTakeNoMoreRoomThanTheyLeave(t *testing.T) {
	var c copies
	granted := 0
	for granted < 10 && c.tryAdd(60, 450, false) {
		granted++
	}
	if c.remove(60, 180); granted != 3 || !c.tryAdd(60, 450-120, false) || !new(copies).tryAdd(60, 70, false) {
		t.Errorf("%d copies were made at once, or none followed", granted)
	}
}
