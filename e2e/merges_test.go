package e2e

import (
	"slices"
	"testing"

	"github.com/branchyard/branchyard/api"
)

func TestAnEditNeverMovesIntoAnotherFunction(t *testing.T) {
	const ending = "    connect()\n    reply = send(path)\n    return reply\n"
	c := up(t, "--workers", "1")
	c.put("app.py", "import os\n\ndef remove(path):\n"+ending)
	c.setPolicy("[[merge]]\npath = '*.py'\nrule = 'lines'\n")
	receipt := c.race("adds", "sed -i 's/os$/os, sys/' app.py; printf '\\ndef show(path):\\n"+ending+"' >> app.py; "+awaitRival,
		"sed -i 's/send(path)/send(path, True)/' app.py")
	ended(t, receipt, api.Committed, "")
	c.prints("import os, sys\n\ndef remove(path):\n    connect()\n    reply = send(path, True)\n    return reply\n\ndef show(path):\n"+ending, "cat", "app.py")
}

func TestRequirementsMergeOnlyUnderACheckThatPasses(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("go.mod", "module m\n\nrequire (\n\ta v1.0.0\n)\n")
	const rule = "[[merge]]\npath = 'go.mod'\nrule = 'keys'\n"
	require := func(module string) string { return "sed -i 's/^)/\\t" + module + " v1.0.0\\n)/' go.mod" }
	// An agent does without its module if it finds the rival's.
	agent := func(module, rival string) string {
		return "echo agent; grep -q '" + rival + " v' go.mod || " + require(module) + "; "
	}
	want := func(receipt *api.Receipt, attempts uint32, agents int) {
		t.Helper()
		if ended(t, receipt, api.Committed, ""); receipt.Attempts != attempts || c.agentRuns(receipt.Id) != agents {
			t.Fatalf("the agent ran %d times: %v", c.agentRuns(receipt.Id), receipt)
		}
	}
	c.setPolicy(rule)
	want(c.race("unchecked", agent("b", "c")+awaitRival, require("c")), 2, 2)

	// The check lets no module be beside its x, and holds a run called "late" until its rival has committed.
	c.setPolicy(rule + `check = '''[ "$(cut -d' ' -f1 go.mod | tr -d x | grep '^	' | sort | uniq -d)" = "" ] && { [ $BRANCHYARD_RUN != late ] || { ` + checkAwaitsRival + "; }; }'''\n")
	passed := c.race("passes", agent("d", "e")+awaitRival, require("e"))
	if want(passed, 1, 1); !slices.Contains(passed.Merged, "go.mod") {
		t.Fatalf("nothing was merged: %v", passed)
	}
	want(c.race("fails", agent("f", "fx")+awaitRival, require("fx")), 2, 2)
	want(c.race("late", agent("g", "gx")+":", require("gx")), 2, 2)
	ended(t, c.run(require("ax")), api.Aborted, api.ReasonCheckFailed)
	c.prints("module m\n\nrequire (\n\ta v1.0.0\n\tc v1.0.0\n\td v1.0.0\n\te v1.0.0\n\tfx v1.0.0\n\tgx v1.0.0\n)\n", "cat", "go.mod")
	c.ok("verify")
}

// Yarn 1 leaves its lockfile alone when an indirect package becomes a direct one, so only the manifests meet.
func TestAManifestDoesNotMergeBesideARemovalThatItsLockfileCannotVouchFor(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("package.json", "{\"dependencies\": {\n\"0\": \"1\",\n\"a\": \"1\",\n\"y\": \"1\",\n\"z\": \"1\"\n}}\n",
		"yarn.lock", "\n0@1:\n  version \"1\"\n\na@1:\n  dependencies:\n    yy \"1\"\n\nyy@1:\n  version \"1\"\n")
	c.setPolicy(c.ok("policy", "suggest"))
	receipt := c.race("removes", `sed -i '/"a"/d' package.json; sed -i '4,$d' yarn.lock; `+awaitRival,
		`sed -i 's/^"z"/"yy": "1",\n&/' package.json`, "--max-attempts", "1")
	contains(t, ended(t, receipt, api.Aborted, api.ReasonConflict), "package.json")
}
