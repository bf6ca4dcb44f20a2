package e2e

import (
	"cmp"
	"crypto/sha256"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

var (
	checkedSeed  = flag.Uint64("checked-seed", 1, "the seed of TestEveryCommitPassedItsChecksOnWhatLanded")
	checkedSteps = flag.Int("checked-steps", 16, "how many changes each of its writers makes")
)

// tellingCheck is a check that prints a digest of the tree that it was given.
func tellingCheck(name string) string {
	return `echo "` + name + ` saw $(find src ! -type d -printf "%p %y %m %s\n" | LC_ALL=C sort | sha256sum)"; ! grep -rq bad src`
}

// Writers change files in every way and by every route, while the policy comes and goes and runs and workers are killed.
// Each commit must have been seen, exactly as it landed, by the checks that were due at its version.
func TestEveryCommitPassedItsChecksOnWhatLanded(t *testing.T) {
	c := up(t, "--sequencers", "1", "--stores", "1", "--gateways", "1", "--workers", "2")
	c.put("src/keep", "x")
	c.ok("tenant", "set", "red", "--allow-apply", "--required-check", tellingCheck("required"))
	operator, red := c.client(nil), c.as("red")
	first, err := operator.Head(t.Context())
	c.must(err)

	var writers sync.WaitGroup
	for n := range uint64(3) {
		w := &checkedWriter{
			operator: c, red: red, library: operator, random: rand.New(rand.NewPCG(*checkedSeed, n)),
			name: fmt.Sprint("w", n), folder: t.TempDir(), repository: t.TempDir(),
		}
		writers.Go(w.work)
	}
	done := make(chan struct{})
	go func() { writers.Wait(); close(done) }()
	ruleFrom := disturbChecks(c, operator, done)

	last, err := operator.Head(t.Context())
	c.must(err)
	before, hasRule, routes := listing(c, operator, first), false, map[string]int{}
	for version := first + 1; version <= last; version++ {
		if has, isPolicy := ruleFrom[version]; isPolicy {
			hasRule = has
			continue
		}
		commits, err := operator.Log(t.Context(), "", &version, 1)
		c.must(err)
		run, after := commits[0].Run, listing(c, operator, version)
		due := map[string]bool{"required": commits[0].Tenant == "red"}
		for _, tree := range []map[string]string{before, after} {
			for path := range tree {
				due["rule"] = due["rule"] || hasRule && strings.HasSuffix(path, ".conf") && before[path] != after[path]
			}
		}
		digest := fmt.Sprintf("%x", sha256.Sum256([]byte(strings.Join(slices.Sorted(maps.Values(after)), ""))))
		logs := c.exits(0, "logs", run)
		for name, isDue := range due {
			if isDue && !strings.Contains(logs.stdout+logs.stderr, name+" saw "+digest) {
				t.Errorf("run %s changed\n%v\ninto\n%v\nwhich the %s check did not see: %v", run, before, after, name, logs)
			}
		}
		before = after
		routes[c.receipt(run).Summary[:3]+" "+commits[0].Tenant]++
	}
	if t.Log(routes); routes["imp red"] == 0 {
		t.Error("none of the tenant's imports landed")
	}
}

// disturbChecks goes on until done is closed. It returns the version of each policy, and whether that has a check.
func disturbChecks(c *cluster, operator *client.Client, done <-chan struct{}) map[uint64]bool {
	random, ruleFrom := rand.New(rand.NewPCG(*checkedSeed, 99)), map[uint64]bool{}
	for step := 0; ; step++ {
		switch {
		case step%3 == 0:
			policy, has := "[[merge]]\npath = \"**/*.conf\"\nrule = \"lines\"\n", random.IntN(4) > 0
			if has {
				policy += "check = '" + tellingCheck("rule") + "'\n"
			}
			receipt, err := operator.SetPolicy(c.t.Context(), policy)
			c.must(err)
			ruleFrom[receipt.Version] = has
		case step == 4:
			c.signal(syscall.SIGKILL, c.withRole("worker")[random.IntN(2)])
		default:
			runs, err := operator.Runs(c.t.Context(), &api.ListRunsRequest{})
			if c.must(err); len(runs.Live) > 0 {
				c.try("kill", runs.Live[random.IntN(len(runs.Live))].Id)
			}
		}
		select {
		case <-done:
			return ruleFrom
		case <-time.After(time.Duration(random.IntN(600)) * time.Millisecond):
		}
	}
}

// listing returns the line that a tellingCheck has for each file at a version.
func listing(c *cluster, operator *client.Client, version uint64) map[string]string {
	lines := map[string]string{}
	_, err := operator.Walk(c.t.Context(), &api.ExportRequest{Path: "src", At: &version, EntriesOnly: true}, func(path string, file *api.File) error {
		kind := "f"
		if file.Entry.Mode&syscall.S_IFMT == syscall.S_IFLNK {
			kind = "l"
		}
		lines[path] = fmt.Sprintf("%s %s %o %d\n", path, kind, file.Entry.Mode&0o777, file.Entry.Size)
		return nil
	})
	c.must(err)
	return lines
}

// A checkedWriter changes src/NAME. Its folder and its repository are imported there.
type checkedWriter struct {
	operator, red            *cluster
	library                  *client.Client
	random                   *rand.Rand
	name, folder, repository string
}

func (w *checkedWriter) work() {
	w.locally(w.repository, "git init -q")
	for step := range *checkedSteps {
		id, prefix := fmt.Sprint(w.name, "-", step), "src/"+w.name
		who, flags := w.red, []string{"--id", id}
		switch w.random.IntN(5) {
		case 0:
			who = w.operator
		case 1, 2:
			who, flags = w.operator, append(flags, "--tenant", "red")
		}
		do := func(args ...string) { who.try(slices.Concat(args[:1], flags, args[1:])...) }
		change := w.change()
		inPrefix := "mkdir -p " + prefix + "; cd " + prefix + "; " + change
		switch w.random.IntN(9) {
		case 0:
			do("run", "--", "sh", "-c", inPrefix)
		case 1:
			w.red.try("run", "--dry-run", "--id", id+"-dry", "--", "sh", "-c", inPrefix)
			do("apply", id+"-dry")
		case 2:
			do("revert", fmt.Sprint(w.name, "-", step-1))
		case 3:
			who.try(append([]string{"append", prefix + "/log.conf", "line"}, flags[2:]...)...)
		case 4:
			w.locally(w.folder, change)
			do("import", w.folder, "--prefix", prefix, "--delete", "--overwrite")
		case 5:
			w.locally(w.folder, change)
			_, _ = w.library.ImportDir(w.red.t.Context(), w.folder, client.ImportOptions{ID: id, Tenant: "red", Prefix: prefix, Delete: true, Overwrite: true})
		case 6, 7:
			w.locally(w.repository, change+"; git add -A; git -c user.name=a -c user.email=a@example.com commit -q --allow-empty -m "+id)
			flags = flags[2:] // so that it may merge again
			do("import", w.repository, "--prefix", prefix+"-git")
		case 8:
			if got := w.red.try("import", writeFiles(w.red.t, "a.txt", "bad"), "--prefix", prefix, "--overwrite"); got.code == 0 {
				w.red.t.Errorf("an import that fails the required check has landed: %v", got)
			}
		}
	}
}

// change returns a script that changes a file in one of the ways that there are. It first makes the file, if that is missing.
func (w *checkedWriter) change() string {
	file := []string{"a.conf", "a.conf", "b.txt"}[w.random.IntN(3)]
	write := fmt.Sprintf("seq %d >$f", 1+w.random.IntN(99))
	change := []string{"rm $f", "mv $f away", "chmod +x $f", "ln -sf away $f", "rm $f; mkdir $f; echo 1 >$f/in", ""}[w.random.IntN(6)]
	return fmt.Sprintf("f=%s; if test -f $f -a ! -L $f; then %s; else rm -rf $f; %s; fi", file, cmp.Or(change, write), write)
}

func (w *checkedWriter) locally(dir, script string) {
	command := exec.CommandContext(w.red.t.Context(), "sh", "-ec", script)
	command.Dir, command.Env = dir, append(os.Environ(), "GIT_CONFIG_GLOBAL="+os.DevNull)
	if output, err := command.CombinedOutput(); err != nil {
		w.red.t.Errorf("%s: %v: %s", script, err, output)
	}
}

func TestAnImportThatCannotBeCheckedSaysWhy(t *testing.T) {
	c := up(t, oneOfEach...)
	c.put("taken", "theirs")
	red := c.clientOf(&api.Tenant{Name: "red", RequiredCheck: []string{"true"}})
	_, err := red.Import(t.Context(), nil, filesOf(client.File{Path: "large", Data: make([]byte, 128<<20+1)}))
	contains(t, fmt.Sprint(err), "required check", "128 MiB")
	files := filesOf(client.File{Path: "new"}, client.File{Path: "taken", ExpectSHA256: make([]byte, sha256.Size)})
	stale := succeeds(red.Import(t.Context(), nil, files))(t).Receipt
	if ended(t, stale, api.Aborted, api.ReasonConflict); len(stale.Conflicts) != 1 || stale.Conflicts[0].Path != "taken" {
		t.Errorf("the conflicts are %v", stale.Conflicts)
	}
	c.prints("taken\n", "ls")
}
