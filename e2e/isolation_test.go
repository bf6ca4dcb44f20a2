package e2e

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/branchyard/branchyard/api"
)

func TestConcurrentIncrementsAllLand(t *testing.T) {
	c := up(t)
	c.put("n", "0\n")
	receipts := make([]*api.Receipt, 20)
	var group sync.WaitGroup
	for i := range receipts {
		group.Go(func() { receipts[i] = c.run(`n=$(cat n); echo $((n+1)) > n`) })
	}
	group.Wait()
	versions := map[uint64]bool{}
	for _, receipt := range receipts {
		if receipt.Outcome != api.Committed || receipt.ConflictAborts > 5 || versions[receipt.Version] {
			t.Errorf("got %v", receipt)
		}
		versions[receipt.Version] = true
	}
	c.prints("20\n", "cat", "n")
	c.ok("verify")
}

// Each case reads something and then idles, so only a conflict can bring its second attempt, which gives up.
func TestWhatABranchReadIsValidated(t *testing.T) {
	c := up(t)
	for i, test := range []struct{ name, before, read, rival, path string }{
		{"content", "echo 1 > $D/a", "cat $D/a", "echo 2 > $D/a", "$D/a"},
		{"write skew", "echo 1 > $D/a; echo 1 > $D/b", "cat $D/a $D/b; echo 0 > $D/a", "cat $D/a $D/b; echo 0 > $D/b", "$D/b"},
		{"equal writes", "echo 5 > $D/n", "cat $D/n; echo 6 > $D/n", "cat $D/n; echo 6 > $D/n", "$D/n"},
		{"listing", "touch $D/a", "ls $D", "touch $D/b", "$D"},
		{"absence", "touch $D/a", "test ! -e $D/b", "touch $D/b", "$D/b"},
		{"metadata", "touch $D/a", "test ! -x $D/a", "chmod +x $D/a", "$D/a"},
		{"vanishing directory", "touch $D/keep; mkdir $D/d; touch $D/d/a", "test -d $D/d", "rm $D/d/a", "$D/d"},
		{"context", "true", "! branchyard context get $D", "branchyard context put $D 1", "$D"},
		{"context range", "true", "branchyard context list $D/", "branchyard context put $D/x 1", "$D"},
		{"counter", "true", "branchyard counter get $D", "branchyard counter add $D 1", "$D"},
		{"empty mailbox", "true", "! branchyard message receive $D", "branchyard message send $D hi", "$D"},
	} {
		t.Run(test.name, func(t *testing.T) {
			c, dir := c.with(t), fmt.Sprint("case", i)
			c.sh("mkdir $D; "+test.before, "-e", "D="+dir)
			c.ok("run", "--detach", "--id", dir, "-e", "D="+dir, "--", "sh", "-ec",
				"test $BRANCHYARD_ATTEMPT = 1; "+test.read+"; echo x > $D.out; echo ready; sleep 600")
			c.awaitOutput(dir, "ready")
			c.sh(test.rival, "-e", "D="+dir, "--id", dir+"-rival")
			receipt := c.receipt(dir)
			if receipt.ConflictAborts != 1 || len(receipt.Conflicts) == 0 {
				t.Fatalf("got %v", receipt)
			}
			if conflict := receipt.Conflicts[0]; conflict.Run != dir+"-rival" || !strings.Contains(conflict.Path, strings.ReplaceAll(test.path, "$D", dir)) {
				t.Errorf("the conflict is %v", conflict)
			}
			c.exits(1, "cat", dir+".out")
		})
	}
}

func TestEffectsLandTogetherOrNotAtAll(t *testing.T) {
	c := up(t)
	const effects = `echo a > file; branchyard append NEWS -dash; branchyard counter add n -2
		branchyard context put k v; branchyard message send box hello`
	if receipt := c.run(effects + "; exit 7"); receipt.Outcome != api.Aborted || receipt.ExitCode != 7 {
		t.Fatalf("got %v", receipt)
	}
	c.prints("", "ls")
	c.prints("0\n", "counter", "get", "n")
	c.exits(1, "context", "get", "k")
	c.prints("", "message", "list", "box")

	c.sh(effects)
	c.prints("NEWS\nfile\n", "ls")
	c.prints("-dash\n", "cat", "NEWS")
	c.prints("-2\n", "counter", "get", "n")
	c.prints("v\n", "context", "get", "k")

	c.run("branchyard message receive box; false")
	c.prints("hello\n", "message", "list", "box")
	c.prints("hello\n", "message", "receive", "box")
	c.exits(1, "message", "receive", "box")
}

func TestARunCannotAskForAnotherVersionOrTenant(t *testing.T) {
	c := up(t)
	for _, command := range []string{"counter get n --at 0", "context put --tenant red k v", "context put k v --tenant red"} {
		if receipt := c.run("branchyard " + command); receipt.ExitCode != 2 {
			t.Errorf("%s gave %v", command, receipt)
		}
	}
}
