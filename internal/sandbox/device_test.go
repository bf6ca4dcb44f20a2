package sandbox

import (
	"testing"

	"github.com/branchyard/branchyard/internal/branch"
	"github.com/branchyard/branchyard/internal/branch/branchtest"
	"github.com/branchyard/branchyard/internal/hosttest"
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
	used := runner.pool.idle[0]
	device := used.device

	expect(t, runner, on(map[string]string{"same": "two\n", "new": "new\n", "d/new": "new\n"},
		`echo $(cat same new d/new; ls . d; ls old d/old made link ../workspace/branch 2>/dev/null; stat -c %i . same; /bin/pwd); test $(stat -c %Y .) != 5`),
		"two new new .: d new same d: new 1 3 /workspace")
	if settle(runner) != 1 || runner.pool.idle[0] != used || used.device != device {
		t.Error("the second command did not use the first one's file system")
	}
}
