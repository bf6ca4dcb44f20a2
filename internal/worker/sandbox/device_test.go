package sandbox

import (
	"testing"

	"github.com/branchyard/branchyard/internal/check/hosttest"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
)

func TestNothingOfABranchPassesToTheNextCommand(t *testing.T) {
	hosttest.NeedMount(t)
	runner := newRunner(t, Options{})
	on := func(files map[string]string, script string) *Command {
		command := shell(script)
		command.Branch = branchtest.New(t, files).Branch(branch.Options{})
		return command
	}
	expect(t, runner, on(map[string]string{"same": "one\n", "old": "old\n", "d/old": "old\n"},
		`grep -r . . >/dev/null; test ! -e new; test ! -e d/new; echo made >made; ln -s old link; cat link; touch -d @5 .`), "old")
	settle(runner)
	used := longestIdle(runner)
	device := used.device

	expect(t, runner, on(map[string]string{"same": "two\n", "new": "new\n", "d/new": "new\n"},
		`echo $(cat same new d/new; ls . d; ls old d/old made link ../workspace/branch 2>/dev/null; stat -c %i . same; /bin/pwd); test $(stat -c %Y .) != 5`),
		"two new new .: d new same d: new 1 3 /workspace")
	if settle(runner) != 1 || longestIdle(runner) != used || used.device != device {
		t.Error("the second command did not use the first one's file system")
	}
}

// The root is the same inode for every command. Each of these leaves the kernel knowing something of its name a.
func TestNoNameInTheRootPassesToTheNextCommand(t *testing.T) {
	hosttest.NeedMount(t)
	runner := newRunner(t, Options{})
	on := func(files map[string]string, script string) *Command {
		command := shell(script)
		command.Branch = branchtest.New(t, files).Branch(branch.Options{})
		return command
	}
	files := map[string]string{"1": "1", "2": "2", "3": "3", "a": "old", "d/a": "old"}
	for _, script := range []string{
		"cat a", "ls", "cat 1; ls", "grep -r . .", "rm a", "mv a b", "mv d/a a", "mv a d", "rm a; mv d a", "rm a; mkdir a", "rm a; ln -s 1 a", "stat .",
	} {
		for _, next := range []struct {
			files map[string]string
			want  string
		}{{map[string]string{"a": "new"}, "a new"}, {map[string]string{"b": "new"}, "b"}} {
			expect(t, runner, on(files, "("+script+") >/dev/null"), "")
			before := scratchID(t, runner)
			expect(t, runner, on(next.files, `echo $(ls; cat a 2>/dev/null)`), next.want)
			if scratchID(t, runner) != before {
				t.Fatal("the sandbox was replaced")
			}
		}
	}
	expect(t, runner, on(nil, `for name in $(seq 5000); do test ! -e $name; done`), "")
	settle(runner)
	expect(t, runner, on(map[string]string{"5000": "new"}, `cat 5000`), "new")
}
