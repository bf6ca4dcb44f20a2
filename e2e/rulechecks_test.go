package e2e

import (
	"strings"
	"testing"
)

const checkedList = "[[merge]]\npath = 'list'\nrule = 'lines'\ncheck = '! grep -r bad list notes'\n"

func TestEveryWayOfLandingRunsARulesCheck(t *testing.T) {
	c := up(t)
	c.put("list", "bad\n", "notes/a", "a\n", "gone", "x")
	c.sh("echo good > list", "--id", "mend")
	c.sh("echo bad > list", "--id", "kept-bad", "--dry-run")
	c.sh("echo better > list", "--id", "kept-good", "--dry-run")
	c.setPolicy(checkedList)
	c.ok("tenant", "set", "red")

	for _, words := range [][]string{
		{"import", "--overwrite", writeFiles(t, "list", "bad\n", "new", "x")},
		{"import", "--overwrite", writeFiles(t, "list", "fine\n", "notes/b", "bad\n")}, // the check sees all that lands
		{"import", "--overwrite", writeFiles(t, "list", "bad\n"), "--tenant", "red"},
		{"revert", "mend"},
		{"apply", "kept-bad"},
		{"append", "list", "bad"},
	} {
		head := c.head()
		contains(t, c.exits(1, words...).stderr, "merge rule's check")
		if c.head() != head {
			t.Fatalf("%v landed", words)
		}
	}

	c.ok("apply", "kept-good", "--id", "applied")
	c.ok("revert", "applied")
	c.ok("append", "list", "more")
	c.prints("good\nmore\n", "cat", "list")
	large := strings.Repeat("large\n", 1<<20)
	folder := writeFiles(t, "list", "best\n", "notes/a", "a\n", "notes/large", large)
	for range 2 { // the second only repeats the answer
		report := c.as("red").ok("import", "--overwrite", folder, "--delete", "--id", "good")
		contains(t, report, "imported 2 files", "1 deleted")
	}
	c.prints("list\nnotes/\n", "ls")
	c.prints(large, "cat", "notes/large")
	c.put("notes/a", "bad\n", "list", "best\n") // it leaves the checked file as it is
	c.ok("verify")
}

func TestAnImportMergesUnderARuleWithACheck(t *testing.T) {
	c := up(t)
	const rule = "[[merge]]\npath = 'list'\nrule = 'lines'\ncheck = '[ $(grep -c X list) -le 2 ]'\n"
	repository := writeFiles(t, "list", numbered(30))
	commit := func(script string) {
		shell(t, repository, script+"; git add -A; git -c user.name=a -c user.email=a@example.com commit -qm change")
	}
	commit("git init -q")
	c.ok("import", repository)
	c.setPolicy(rule)
	c.sh("sed -i '1s/$/ X/' list")

	commit("sed -i '15s/$/ X/' list")
	c.ok("import", repository)
	commit("sed -i '15s/ X$//; 29s/$/ X/; 30s/$/ X/' list") // passes by itself, and not with the agent's
	contains(t, c.exits(1, "import", repository).stderr, "merge rule's check")
	if got := c.ok("cat", "list"); !strings.HasPrefix(got, "line 0 X\n") || !strings.Contains(got, "line 14 X\n") {
		t.Errorf("the file is\n%s", got)
	}
}

func TestTheOperatorKeepsItsRightsUnderARulesCheckWhichHasNone(t *testing.T) {
	c := upSmall(t)
	c.put("list", "a\n", "notes/a", "a\n")
	c.ok("tenant", "set", "red")
	c.sh("branchyard context put private/red/key secret", "--tenant", "red")
	c.sh("echo b >> list; touch made; branchyard context put private/red/key x", "--tenant", "red", "--id", "reds")
	const check = `! branchyard context get private/red/key && ! branchyard context list private/ | grep red && ` +
		`! grep bad list && (! grep stray list || touch stray)`
	c.setPolicy("[[merge]]\npath = 'list'\nrule = 'lines'\ncheck = '" + check + "'\n")
	c.ok("tenant", "set", "default", "--write-prefix", "notes", "--required-check", "false", "--dry-runs-only")

	c.ok("revert", "reds")
	c.ok("append", "list", "c")
	c.prints("a\nc\n", "cat", "list")
	repository := writeFiles(t, "list", "a\nc\n")
	for _, script := range []string{"git init -q", "echo d | tee new >> list"} {
		shell(t, repository, script+"; git add -A; git -c user.name=a -c user.email=a@example.com commit -qm change")
		c.ok("import", repository)
	}
	c.prints("list\nnew\nnotes/\n", "ls")

	contains(t, c.exits(1, "import", "--overwrite", writeFiles(t, "list", "bad\n")).stderr, "merge rule's check")
	contains(t, c.exits(1, "append", "list", "stray").stderr, `may not change "stray"`)
	c.exits(1, "import", "--overwrite", writeFiles(t, "list", "e\n"), "--tenant", "default")
	c.ok("tenant", "set", "default", "--read-prefix", "notes")
	c.exits(1, "append", "list", "bad") // the check could not read it
	c.prints("a\nc\nd\n", "cat", "list")
	c.ok("verify")
}
