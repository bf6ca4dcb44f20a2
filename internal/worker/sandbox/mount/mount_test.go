package mount_test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/branchyard/branchyard/agent"
	"github.com/branchyard/branchyard/internal/check/hosttest"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/worker/sandbox"
	"github.com/branchyard/branchyard/internal/worker/sandbox/buildcache"
	"github.com/branchyard/branchyard/internal/worker/sandbox/confine"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

var runner *sandbox.Runner

func TestMain(m *testing.M) {
	hosttest.Main()
	if os.Args[0] == confine.GoCacheProgram {
		os.Exit(buildcache.GoProgramMain(os.Args[1:]))
	}
	if len(os.Args) > 1 && os.Args[1] == "typed" {
		os.Exit(askTyped(os.Args[2:]))
	}
	if len(os.Args) > 1 && os.Args[1] == "fill" {
		for path := range strings.FieldsSeq(os.Args[2]) {
			if err := fillMapping(path); err != nil {
				panic(err)
			}
		}
		if len(os.Args) > 3 { // a typed call, made while the mapping is still there
			os.Exit(askTyped(os.Args[3:]))
		}
		return
	}
	dir, err := os.MkdirTemp("", "branchyard-test-")
	if err == nil {
		runner, err = sandbox.NewRunner(sandbox.Options{Dir: dir})
	}
	if err != nil {
		panic(err)
	}
	code := m.Run()
	if err := errors.Join(runner.Close(), os.RemoveAll(dir)); err != nil {
		panic(err)
	}
	os.Exit(code)
}

// askTyped is "branchyard typed VERB PATH [ARGUMENT]" in a sandbox. It has serveTyped make a typed call.
func askTyped(words []string) int {
	conn, err := net.Dial("unix", os.Getenv(agent.SocketVariable))
	if err != nil {
		return 1
	}
	fmt.Fprintln(conn, strings.Join(words, " "))
	if _, err := io.Copy(os.Stdout, conn); err != nil {
		return 1
	}
	return 0
}

// judges holds the workspace of each branch that is to be repaired.
var judges sync.Map

func serveTyped(b *branch.Branch, conn io.ReadWriteCloser) {
	line, err := bufio.NewReader(conn).ReadString('\n')
	var content []byte
	switch words := strings.Fields(line); words[0] {
	case "read":
		content, err = b.ReadFile(words[1])
	case "write":
		err = b.WriteFile(words[1], []byte(words[2]+"\n"))
	case "append":
		err = b.Append(words[1], []byte(words[2]+"\n"))
	case "remove":
		err = b.Remove(words[1])
	case "rewrite":
		var entries []agent.DirEntry
		entries, err = b.List(words[1])
		for _, entry := range entries {
			err = errors.Join(err, b.WriteFile(words[1]+"/"+entry.Name, []byte("new\n")))
		}
	case "changed":
		var paths []string
		paths, err = b.ChangedFiles()
		content = []byte(strings.Join(paths, " "))
	case "seal":
		var effects *branch.Effects
		if effects, err = b.Seal(); err == nil && len(effects.Contents) > 0 {
			content = effects.Contents[0].Data
		}
	case "count":
		var count int
		count, err = countSealed(b)
		content = fmt.Append(nil, count)
	case "restart":
		b.Restart(b.Version(), branch.Guard{})
	case "repair":
		judge, _ := judges.Load(b)
		_, err = b.Repair(branch.Guard{Judge: judge.(branch.Judge)})
	case "rename":
		err = b.Rename(words[1], words[2])
	default:
		err = errors.ErrUnsupported
	}
	if err != nil {
		content = []byte(err.Error())
	}
	_, _ = conn.Write(content) // the script's output shows a loss
}

// run runs a script on a branch and returns what it printed. Each program in needs must be installed.
func run(t *testing.T, b *branch.Branch, script string, needs ...string) string {
	t.Helper()
	hosttest.NeedMount(t)
	for _, program := range needs {
		if !installed(program) {
			t.Skipf("this machine has no %s under /usr", program)
		}
	}
	var stdout, stderr bytes.Buffer
	result, err := runner.Run(t.Context(), &sandbox.Command{
		Argv: []string{"sh", "-ec", script}, Env: []string{"GORACE=atexit_sleep_ms=0"}, Stdout: &stdout, Stderr: &stderr,
		Branch: b, Socket: func(conn io.ReadWriteCloser) { serveTyped(b, conn) },
	})
	if err != nil || result.ExitCode != 0 {
		t.Fatalf("%+v, %v\n%s%s", result, err, &stdout, &stderr)
	}
	return strings.Join(strings.Fields(stdout.String()), " ")
}

// installed asks the machine, so that a sandbox which has lost a program fails its tests.
func installed(program string) bool {
	folders := []string{"/", "/usr/local/bin", "/usr/bin", "/usr/local/go/bin"}
	return slices.ContainsFunc(folders, func(folder string) bool {
		file, err := filepath.EvalSymlinks(filepath.Join(folder, program))
		return err == nil && strings.HasPrefix(file, "/usr/")
	})
}

var sample = map[string]string{"a": "alpha\n", "d/b": "beta\n", "d/e/c": "gamma\n"}

func newBranch(t *testing.T) *branch.Branch {
	return branchtest.New(t, sample).Branch(branch.Options{})
}

func TestPrograms(t *testing.T) {
	for _, c := range []struct{ name, needs, script, want string }{
		{"sed and grep", "", `sed -i s/beta/delta/ d/b; grep -r ta .; ls -A d`, "./d/b:delta b e"},
		{"move a directory", "", `cd d/e; mv /workspace/d /workspace/x; cat c; cd /workspace; find . -type f | sort`, "gamma ./a ./x/b ./x/e/c"},
		{"append and truncate", "", `echo one >>a; cat a; truncate -s 2 a; echo two >>a; cat a; echo new >a; cat a`, "alpha one altwo new"},
		{"open then unlink", "", `exec 3<a 4>>a; rm a; echo other >a; echo more >&4; cat <&3; cat a; stat -Lc %h /dev/fd/3`, "alpha more other 0"},
		{"open then replace", "", `exec 3<a; mv d/b a; cat <&3; cat a`, "alpha beta"},
		{"modes", "", `printf '#!/bin/sh\necho ran' >s; test -x s || echo no; chmod 750 s; ./s; stat -c '%a %U' s`, "no ran 750 agent"},
		{"links", "", `ln -s d/b l; cat l; readlink l`, "beta d/b"},
		{"times", "", `m=$(stat -c %y a d); echo omega >a; touch d/n; test "$m" != "$(stat -c %y a d)"; touch -d @5 a; stat -c %Y a`, "5"},
		{"times through renames", "", `stat -c %.9Y a d/b d/e/c >/tmp/t; mv a f; mv d x; stat -c %.9Y f x/b x/e/c | grep -vcFf /tmp/t`, "3"},
		{"directories", "", `mkdir -p m/n; rmdir m 2>/dev/null || echo full; rm -r m d; ls`, "full a"},
		{"large directory", "", `mkdir m; cd m; seq 1500 | xargs touch; ls | wc -l; cd ..; find m -delete; ls`, "1500 a d"},
		{"large file", "", `seq 400000 >/tmp/f; cp /tmp/f f; sync f; cmp f /tmp/f; dd if=f iflag=nocache count=0 status=none; cmp f /tmp/f`, ""},
		{"large requests", "", `seq 900000 >/tmp/f; dd if=/tmp/f of=f bs=4M status=none
			dd if=f bs=4M iflag=direct status=none | cmp - /tmp/f`, ""},
		{"locks", "flock", `flock a sh -c 'flock -n a true || echo held'; flock -n a echo free`, "held free"},
		{"mmap", "python3", `python3 -c "
import mmap, os
m = mmap.mmap(os.open('a', os.O_RDWR), 0); m[:5] = b'ALPHA'; m.flush()"; branchyard typed read a`, "ALPHA"},
		{"python", "python3", `echo 'x = 42' >m.py; python3 -c "
import m, sqlite3
with sqlite3.connect('db') as db: db.execute('create table t(x)')
print(m.x)"; ls`, "42 a d db m.py"},
		{"git", "/usr/bin/git", `PATH=/usr/bin:/bin; git init -q; git add .; git -c user.name=a -c user.email=a@a commit -qm first; echo omega >a
			git status -s; git gc -q; git fsck; git stash -q 2>/dev/null || git checkout -q a; cat a`, "M a alpha"},
		{"go build", "go", `echo 'module m' >go.mod; echo 'package main; func main() { println(1) }' >m.go
			go build; ./m 2>&1; sed -i s/1/2/ m.go; go build; ./m 2>&1`, "1 2"},
	} {
		t.Run(c.name, func(t *testing.T) {
			if got := run(t, newBranch(t), c.script, strings.Fields(c.needs)...); got != c.want {
				t.Errorf("got %q, want %q", got, c.want)
			}
		})
	}
}

func TestUnflushedMappingReachesTheBranch(t *testing.T) {
	b := newBranch(t)
	run(t, b, `python3 -c "
import mmap, os
m = mmap.mmap(os.open('a', os.O_RDWR), 0); m[:5] = b'ALPHA'; os._exit(0)"`, "python3")
	if content, err := b.ReadFile("a"); string(content) != "ALPHA\n" {
		t.Errorf("got %q and %v", content, err)
	}
}

func TestTypedChangesShowAtOnce(t *testing.T) {
	// Each script first has the kernel cache what then changes.
	const prefix = `t() { branchyard typed "$@"; }; find . -type f | xargs cat >/dev/null; `
	for script, want := range map[string]string{
		`t write a omega; cat a`:                                           "omega",
		`exec 3<a; t write a longer-text; cat <&3`:                         "longer-text",
		`exec 3>>a; t append a one; echo two >&3; cat a; t read a`:         "alpha one two alpha one two",
		`test ! -e n; t write n new; cat n; ls`:                            "new a d n",
		`test ! -e x; t write x/y/z deep; ls; cat x/y/z`:                   "a d x deep",
		`cd d; t write d/e/n new; /bin/pwd; ls e`:                          "/workspace/d c n",
		`t remove d/b; test ! -e d/b; ls d`:                                "e",
		`t remove a; t write a/f file; cat a/f`:                            "file",
		`test ! -e x; t rename d x; test ! -e d/b; cat x/e/c; ls`:          "gamma a x",
		`mkdir x; test ! -e x/b; t rename d x; cat x/b`:                    "beta",
		`cd d; rm b; echo new >n; ls; t restart; /bin/pwd; ls; cat b`:      "e n /workspace/d b e beta",
		`t rename a d/b; cat d/b; test ! -e a`:                             "alpha",
		`mkdir m; ls m; t write m/f new; ls m`:                             "f",
		`m=$(stat -c %y d); t write d/n x; test "$m" != "$(stat -c %y d)"`: "",
	} {
		if got := run(t, newBranch(t), prefix+script); got != want {
			t.Errorf("%s\ngot %q, want %q", script, got, want)
		}
	}
}

func TestEveryLookIsRecorded(t *testing.T) {
	for _, c := range []struct {
		script       string
		read, unread []keys.Key
	}{
		{"cat d/b", []keys.Key{keys.File("d/b")}, []keys.Key{keys.Names("d"), keys.Names(""), keys.File("a")}},
		{"test -s a", []keys.Key{keys.File("a")}, nil},
		{"test ! -e d/gone", []keys.Key{keys.File("d/gone"), keys.Dir("d/gone")}, []keys.Key{keys.Names("d")}},
		{"test ! -e .go-fuse-epoll-hack", []keys.Key{keys.File(".go-fuse-epoll-hack")}, nil},
		// After a read, listings make placeholders.
		{"cat a; echo d/*", []keys.Key{keys.Names("d")}, []keys.Key{keys.File("d/b")}},
		{"cat a; echo d/*; test -e d/b", []keys.Key{keys.File("d/b")}, nil},
		{"cat a; echo d/*; test $(stat --cached=always -c %s d/b) = 5", []keys.Key{keys.File("d/b")}, nil},
		{"echo d/*", []keys.Key{keys.Names("d")}, []keys.Key{keys.File("d/b"), keys.Names("d/e")}},
		{"ls -l d", []keys.Key{keys.Names("d"), keys.File("d/b"), keys.Dir("d/e")}, []keys.Key{keys.File("d/e/c")}},
		{"grep -r a .", []keys.Key{keys.File("a"), keys.File("d/e/c"), keys.Names("d/e")}, nil},
	} {
		for range 2 { // the second run may have the first one's sandbox, and must not have its caches
			b := newBranch(t)
			run(t, b, c.script)
			effects, err := b.Seal()
			if err != nil {
				t.Fatal(err)
			}
			for _, key := range slices.Concat(c.read, c.unread) {
				if want := slices.Contains(c.read, key); slices.Contains(effects.Reads, key) != want {
					t.Errorf("%s: %q counts as read: %v", c.script, b.Names()[key], !want)
				}
			}
		}
	}
}

func TestWalkingAheadRecordsAndShowsOnlyTheTruth(t *testing.T) {
	files, want := map[string]string{}, ""
	for i := range 200 {
		name := fmt.Sprintf("f%03d", i)
		files[name] = strings.Repeat(name, 1+7*i) + "\n"
		if i < 100 {
			want += files[name]
		}
	}
	b := branchtest.New(t, files).Branch(branch.Options{})
	// f100 and f101 are fetched ahead with the others.
	got := run(t, b, `cat f0* >/dev/null; cat f0*; branchyard typed write f100 new; cat f100 f101 >/tmp/f; head -1 /tmp/f`)
	if got != strings.Join(strings.Fields(want), " ")+" new" {
		t.Errorf("the content differs; it ends in %q", got[max(0, len(got)-20):])
	}
	effects, err := b.Seal()
	if err != nil {
		t.Fatal(err)
	}
	for name := range files {
		if read := slices.Contains(effects.Reads, keys.File(name)); read != (name <= "f101") {
			t.Errorf("%s counts as read: %v", name, read)
		}
	}
}

func TestPlaceholdersShowOnlyTheTruth(t *testing.T) {
	files := map[string]string{"a": "alpha\n"}
	sizes := []int{0, 1, 4095, 4096, 4097, 128 << 10, 128<<10 + 1}
	for _, size := range sizes {
		files[fmt.Sprint("d/", size)] = strings.Repeat("x", size)
	}
	for script, want := range map[string]string{
		`for f in $(ls d); do head -c $f /dev/zero | tr '\0' x | cmp - d/$f; done`: "",
		`stat -c '%s %a' d/1 d/4097; ls d >/dev/null; stat -c %s d/1`:              "1 644 4097 644 1",
		`truncate -s 3 d/1; od -An -tx1 d/1; echo y >>d/0; cat d/0`:                "78 00 00 y",
		`branchyard typed write d/1 new; cat d/1`:                                  "new",
		`branchyard typed remove d/1; test ! -e d/1`:                               "",
		`mv d/1 d/4096; mv d e; cat e/4096; echo; rm -r e; ls`:                     "x a",
	} {
		b := branchtest.New(t, files).Branch(branch.Options{})
		if got := run(t, b, "cat a >/dev/null; : d/*; "+script); got != want {
			t.Errorf("%s\ngot %q, want %q", script, got, want)
		}
	}
}

func TestLinksResolveInsideTheSandbox(t *testing.T) {
	outside := t.TempDir() + "/secret"
	if err := os.WriteFile(outside, []byte("secret"), 0o666); err != nil {
		t.Fatal(err)
	}
	got := run(t, newBranch(t), `ln -s `+outside+` l; cat l || echo unread; (echo x >l) || echo unwritten`)
	if content, _ := os.ReadFile(outside); got != "unread unwritten" || string(content) != "secret" {
		t.Errorf("got %q, and the host's file holds %q", got, content)
	}
}

func TestReadQuotaNamesTheProgram(t *testing.T) {
	w := branchtest.New(t, sample)
	run(t, w.Branch(branch.Options{MaxReads: 2}), "grep -r a . || true")
	if err := w.Failure(); err == nil || !strings.Contains(err.Error(), "grep") {
		t.Errorf("the branch failed with %v", err)
	}
}

func TestReadersRacingTypedWritesEndUpCurrent(t *testing.T) {
	files := map[string]string{}
	for i := range 300 {
		files[fmt.Sprintf("d/f%03d", i)] = "old\n"
	}
	b := branchtest.New(t, files).Branch(branch.Options{})
	got := run(t, b, `for i in 1 2 3; do (until [ -e /tmp/stop ]; do grep -r x . || true; done) & done
		branchyard typed rewrite d; touch /tmp/stop; wait; cat d/* | uniq -c`)
	if got != "300 new" {
		t.Errorf("got %q", got)
	}
}
