package e2e

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/check/hosttest"
)

// The shims run under a read quota that no real program could keep, and the real programs in a dry run, which has none.
func TestSearchesPrintWhatTheRealProgramsDoOnTheMount(t *testing.T) {
	c := up(t, "--workers", "1")
	files := []string{".gitignore", "*.log\n", ".hidden/a.go", "needle\n", "image", "\x00needle", "a-b/c.go", "é needle\n", "latin", "needle \xe9\n",
		"src/.ignore", "skipped*\n", "src/skipped.go", "needle\n", "large", strings.Repeat("hay\n", 2<<20) + "needle\n"}
	for i := range 300 {
		files = append(files, fmt.Sprintf("%s/d%d/f%d.go", []string{"src", "a"}[i%2], i%7, i), fmt.Sprintf("package p\n\nfunc F%d() {}\n// needle %d\nend", i, i%50))
	}
	c.put(files...)
	c.ok("tenant", "set", "frugal", "--max-reads", "90")
	varying := ".. | .elapsed?, .elapsed_total?"
	if hosttest.RipgrepCountsMore() {
		varying = `(` + varying + `), (select(.type == "summary").data.stats | .searches, .bytes_searched)`
	}
	script := `echo needle 7 >> src/d0/f0.go; rm a/d1/f1.go; mv a/d3/f3.go moved.go; mkdir -p new/empty; echo needle > new/n.go; echo needle > x.log
		echo '!skipped.go' >> src/.ignore; ln -s moved.go link; set +e
		$RG --sort path -n 'needle( 7)?$' .; $RG --sort path -l -i 'f1\d\(' src a; $RG --sort path --files -g '*1.go'; $RG --sort path -c --hidden -w needle
		$RG nothing; echo $?; (cd src; $RG --sort path -C1 'needle 4$'); $RG --sort path --json 'F10\(' | jq -c 'del(` + varying + `)'
		${BIN}grep -r -n -B1 'needle 3$' $(${WALK:-echo src}) # the real programs take names in whatever order the mount lists them
		{ ${BIN}grep -rn 'needle\( 9\)\?$' 2>&1; ${BIN}grep -rlI --include='*.go' --exclude-dir=a -E 'F[0-9]\(' .
		${BIN}find . -name '*2.go' -o -type d; ${BIN}find new src -maxdepth 1; ${BIN}find /workspace -path '*/d[1-6]' -prune -o -type l -print; } | sed s,^/usr/bin/,, | sort`
	got := c.sh(script+"; exit 0", "--tenant", "frugal", "-e", "RG=rg", "-e", "BIN=")
	c.ok("revert", "--all-of", "frugal", "--since", "0")
	want := c.sh(script+"; exit 0", "--dry-run", "-e", "RG=/usr/bin/rg --no-require-git", "-e", "BIN=/usr/bin/", "-e", "WALK=rg --files --sort path src")
	if contains(t, got, "large:2097153:needle", "grep: image: binary file matches"); got != want {
		t.Errorf("the shims and the real programs differ:\n%s", shell(t, writeFiles(t, "real", want, "shims", got), "diff -u real shims || true"))
	}

	c.ok("import", writeFiles(t, "kept.log", "needle 77\n"))
	got = c.sh(`echo needle 77 | tee new.go x.log nearly.go > /dev/null; git add new.go; git grep -n 'needle 77'; git ls-files '*.log' 'n*'; cd src; git grep -l 'F10(' -- '*.go'`, "--tenant", "frugal")
	if want := "kept.log:1:needle 77\nnew.go:1:needle 77\nkept.log\nnew.go\nd3/f10.go\n"; got != want {
		t.Errorf("git printed %q, want %q", got, want)
	}
	c.ok("verify")
}

func TestTypedSearchesKeepToReadPrefixes(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("open/a.py", "one\nneedle\nthree\n", "open/b.txt", "needle", "closed/c.py", "needle\n", ".gitignore", "*.py\n")
	c.ok("tenant", "set", "narrow", "--read-prefix", "open")
	got := c.sh(`branchyard search -C1 'NEED' -i; branchyard search '' open; branchyard search none || echo $?; find .; branchyard search x closed 2>&1 || true
		python3 -c 'import branchyard; print(*[(h.path, h.matches, h.lines[0].number) for h in branchyard.Branch().search("needle", glob=["*.py"], after=1)])'`, "--tenant", "narrow")
	contains(t, got, "open/a.py-1-one\nopen/a.py:2:needle\nopen/a.py-3-three\nopen/b.txt:1:needle\nopen/a.py\nopen/b.txt\n1\n.\n./open\n./open/a.py\n./open/b.txt\n",
		`may not read "closed"`, "('open/a.py', 1, 2)\n")
	contains(t, c.run("branchyard search '(' 2>&1 | grep -q 'missing closing'").Outcome, api.Committed)
	c.ok("verify")
}

func TestASearchConflictsOnlyWithAChangeOfItsResult(t *testing.T) {
	c := up(t, "--workers", "1")
	c.setPolicy("[[merge]]\npath = \"**/NEWS\"\nrule = \"append\"\n")
	for i, test := range []struct {
		search, change string
		aborts         uint32
		flags          []string
	}{
		{"rg -n needle", "echo more >> other; echo new > new; rm d/gone", 0, nil},
		{"rg -n needle", "echo more >> d/hit", 0, nil},
		{"rg -n needle", "sed -i 1imore d/hit", 1, nil},
		{"rg needle", "sed -i 1imore d/hit", 0, nil},
		{"rg -l needle", "echo needle again >> d/hit", 0, nil},
		{"rg -l needle", "echo needle >> other", 1, nil},
		{"rg -l needle", "echo needle >> NEWS", 1, nil},
		{"rg -l needle", "mv d/hit d/moved", 1, nil},
		{"rg -l needle", "echo needle > .hidden", 0, nil},
		{"rg -l needle", "echo hit > .gitignore", 1, nil},
		{"rg -l needle", "echo other > .gitignore", 0, nil},
		{"rg -l needle d", "echo hit > .gitignore", 1, nil},
		{"rg -l needle d", "echo needle > other", 0, nil},
		{"grep -rl needle", "echo needle > .hidden", 1, nil},
		{"rg -l needle; echo searched; branchyard message receive $DIR --wait 1m", "echo more >> other; branchyard message send $DIR go", 0, nil},
		{"git grep -c needle", "echo needle >> d/hit", 1, nil},
		{"git ls-files", "echo more >> other", 0, nil},
		{"git ls-files", "rm d/gone", 1, nil},
		{"find . -name '*.go'", "echo new > new.c", 0, nil},
		{"find . -type d", "mkdir e; echo new > e/new", 1, nil},
		{"rg -l needle", "echo needle >> other", 1, []string{"--tenant", "checked"}},
		{"rg -l needle", "echo more >> other", 0, []string{"--tenant", "checked"}},
		{"rg -l needle", "echo needle >> other", 1, []string{"--repair", "cd $DIR; rg -l needle > /dev/null"}},
	} {
		if i == 0 {
			c.ok("tenant", "set", "checked", "--required-check", "true")
		}
		dir := fmt.Sprint("case", i)
		c.put(dir+"/d/hit", "hay\nneedle\n", dir+"/d/gone", "hay\n", dir+"/other", "hay\n", dir+"/NEWS", "news\n")
		// The tenant's cache is a way to signal that the runtime knows nothing of.
		script := fmt.Sprintf("cd $DIR; %s || true; echo searched; until [ -e /cache/$DIR ]; do sleep 0.02; done; echo done > ../$DIR.out", test.search)
		c.ok(slices.Concat([]string{"run", "--detach", "--id", dir, "-e", "DIR=" + dir}, test.flags, []string{"--", "sh", "-ec", script})...)
		c.awaitOutput(dir, "searched")
		c.sh("cd $DIR; "+test.change, "-e", "DIR="+dir)
		c.sh("touch /cache/" + dir)
		c.sh("touch /cache/"+dir, "--tenant", "checked")
		got := c.receipt(dir)
		if got.Outcome != api.Committed || got.ConflictAborts != test.aborts || test.aborts > 0 && !strings.HasPrefix(strings.Trim(got.Conflicts[0].Path, `"`), "search:") {
			t.Errorf("%q beside %q ended as %v, want %d aborts", test.search, test.change, got, test.aborts)
		}
	}
	c.ok("verify")
}

// A churn keeps adding, moving and removing matches among other commits, and remembers what each of its commits did.
type churn struct {
	stopped atomic.Bool
	writers sync.WaitGroup
	mutex   sync.Mutex
	states  map[uint64][2]string // by version: a writer's directory, and the path in it that matches, if any
}

// startChurn has each writer change the result in one commit out of every few.
func startChurn(c *cluster, writers, every int) *churn {
	h := &churn{states: map[uint64][2]string{}}
	for writer := range writers {
		h.writers.Go(func() {
			dir := fmt.Sprint("tree/", writer)
			for !h.stopped.Load() {
				if rand.IntN(every) > 0 {
					c.try("append", dir+".noise", "hay\n")
					continue
				}
				path, text := fmt.Sprint(dir, "/", rand.IntN(3)), []string{"needle", "hay"}[rand.IntN(2)]
				receipt := c.run(fmt.Sprintf("mkdir -p %s; rm -f %[1]s/*; echo %s > %s", dir, text, path))
				if text == "hay" {
					path = ""
				}
				h.mutex.Lock()
				h.states[receipt.Version] = [2]string{dir, path}
				h.mutex.Unlock()
			}
		})
	}
	return h
}

func (h *churn) stop() {
	h.stopped.Store(true)
	h.writers.Wait()
}

// before returns the paths that matched just before a version, one to a line.
func (h *churn) before(version uint64) string {
	byDir := map[string]string{}
	for _, v := range slices.Sorted(maps.Keys(h.states)) {
		if v != 0 && v < version {
			byDir[h.states[v][0]] = h.states[v][1] + "\n"
		}
	}
	return strings.Join(slices.DeleteFunc(slices.Sorted(maps.Values(byDir)), func(line string) bool { return line == "\n" }), "")
}

func TestSearchesAreCurrentAtTheCommitPoint(t *testing.T) {
	searchAmidChurn(up(t, "--workers", "2"), func() {})
}

// searchAmidChurn checks each searcher's result against the workspace just before its commit. They go on at least until
// meanwhile returns. They commit at once, so that changes fall in every gap: before they seal, while they follow, and in a pause.
func searchAmidChurn(c *cluster, meanwhile func()) {
	t := c.t
	c.put("tree/README", "hay\n", "saw/README", "hay\n")
	h := startChurn(c, 4, 5)
	defer h.stop()
	var done atomic.Bool
	var searchers sync.WaitGroup
	var mutex sync.Mutex
	receipts := map[int]*api.Receipt{}
	for first := range 3 {
		searchers.Go(func() {
			for i := first; i < 90 || !done.Load(); i += 3 {
				receipt := c.run(fmt.Sprintf("{ echo saw; rg -l '^needle$' || true; } > /tmp/saw; cp /tmp/saw saw/%d", i))
				mutex.Lock()
				receipts[i] = receipt
				mutex.Unlock()
			}
		})
	}
	func() {
		defer searchers.Wait()
		defer done.Store(true)
		meanwhile()
	}()
	h.stop()
	aborts := uint32(0)
	for i, receipt := range receipts {
		if receipt.Outcome != api.Committed {
			t.Fatalf("a searcher ended as %v", receipt)
		}
		aborts += receipt.ConflictAborts
		if saw, want := c.ok("cat", fmt.Sprint("saw/", i)), "saw\n"+h.before(receipt.Version); saw != want {
			t.Errorf("version %d landed with %q, when a search gave %q", receipt.Version, saw, want)
		}
	}
	if t.Logf("%d aborts, among %d changes", aborts, len(h.states)); aborts == 0 {
		t.Error("no change came in any searcher's way")
	}
	c.ok("verify")
}

func TestASixthAttemptThatSearchesCannotLose(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("tree/README", "hay\n")
	// Every commit of the rival's changes the result. Each of the first five attempts waits until a whole one has followed its search.
	c.ok("run", "--detach", "--id", "searcher", "--", "sh", "-ec",
		`{ rg --files tree; } > /tmp/saw; 
		[ $BRANCHYARD_ATTEMPT = 6 ] || for _ in 1 2; do rm -f /cache/tick; until [ -e /cache/tick ]; do sleep 0.02; done; done; sleep 1; cp /tmp/saw saw`)
	var stopped atomic.Bool
	var rival sync.WaitGroup
	created := map[uint64]string{}
	rival.Go(func() {
		for i := 0; !stopped.Load(); i++ {
			path := fmt.Sprintf("tree/f%05d", i)
			created[c.run("touch /cache/tick; echo > "+path).Version] = path
		}
	})
	receipt := c.receipt("searcher")
	stopped.Store(true)
	if rival.Wait(); receipt.Outcome != api.Committed || receipt.ConflictAborts != 5 {
		t.Fatalf("the searcher ended as %v", receipt)
	}
	want := "tree/README\n"
	for _, version := range slices.Sorted(maps.Keys(created)) {
		if version < receipt.Version {
			want += created[version] + "\n"
		}
	}
	c.prints(want, "cat", "saw")
	c.ok("verify")
}

// The rival moves a match that the run has removed from its own copy, and so was never shown.
func TestASearchOfAnEditedFileSurvivesAMerge(t *testing.T) {
	c := up(t, "--workers", "1")
	c.setPolicy("[[merge]]\npath = \"text\"\nrule = \"lines\"\n")
	c.ok("tenant", "set", "checked", "--required-check", "true")
	for _, tenant := range []string{"default", "checked"} {
		c.put("text", "1\n2\n3\n4\nold\n")
		b := c.open("--tenant", tenant)
		b.exec("sed -i s/old/new/ text; ! rg -n old .")
		c.sh("sed -i 1iunrelated text")
		if receipt := b.commit(0); receipt.ConflictAborts != 0 {
			t.Errorf("got %v", receipt)
		}
	}
	c.ok("verify")
}

// The committed file's hit stays as it was each time, and only the merged file's changes.
func TestASearchOfAnEditedFileMeetsAMergeThatChangesItsAnswer(t *testing.T) {
	c := up(t, oneOfEach...)
	c.setPolicy("[[merge]]\npath = 'text'\nrule = 'lines'\n[[merge]]\npath = '.ignore'\nrule = 'lines'\n")
	c.ok("tenant", "set", "checked", "--required-check", "true")
	for _, story := range []struct {
		work, rival string
		lands       bool
	}{
		{"sed -i s/old/new/ text; ! rg -q old", "sed -i 1iold text", false},
		{"sed -i s/old/new/ text; ! grep -rl old .", "sed -i 1iold text", false},
		{"sed -i s/old/new/ text; rg -n new", "sed -i 1iother text", false},
		{"sed -i s/old/new/ text; ! rg -q old; echo old >> text", "sed -i 1iold text", false},
		{"sed -i s/old/new/ text; rg -n new; echo more >> text", "sed -i 1s/1/one/ text", true},
		{"echo mine >> .ignore; ! rg secret", "sed -i /hidden/d .ignore", false},
		{"echo mine >> .ignore; ! rg secret", "sed -i 1iother .ignore", true},
	} {
		for _, tenant := range []string{"default", "checked"} {
			c.put("text", "1\n2\n3\n4\nold\n", ".ignore", "hidden\n1\n2\n3\n", "hidden", "secret\n")
			b := c.open("--tenant", tenant)
			b.exec(story.work)
			c.sh(story.rival)
			if got := c.try("branch", "commit", b.id); (got.code == 0) != story.lands {
				t.Errorf("as %s, %+v gave %+v", tenant, story, got)
			}
			c.try("branch", "close", b.id)
		}
	}
	c.ok("verify")
}
