package e2e

import (
	"fmt"
	"testing"

	"github.com/branchyard/branchyard/api"
)

// A workspace whose member needs x. Cargo.lock does not record the ranges that the manifests allow.
var cargoProject = []string{
	"app/Cargo.toml", "[workspace]\nmembers = [\"lib\"]\n",
	"app/lib/Cargo.toml", "[package]\nname = \"lib\"\nversion = \"0.1.0\"\ndescription = \"old\"\n\n[dependencies]\nx = \"1\"\n",
	"app/Cargo.lock", "version = 4\n\n[[package]]\nname = \"lib\"\nversion = \"0.1.0\"\ndependencies = [\n \"x\",\n]\n\n" +
		"[[package]]\nname = \"x\"\nversion = \"1.2.0\"\nsource = \"registry\"\n",
	"other/Cargo.lock", "version = 4\n",
}

// Each of these reads the project, as Cargo would. The first two do not go together.
const (
	readProject = "cat app/Cargo.* app/lib/Cargo.toml >/dev/null; "
	narrow      = readProject + `sed -i 's/^x = "1"/x = "~1.2"/' app/lib/Cargo.toml; `
	update      = readProject + "sed -i s/1.2.0/1.3.0/ app/Cargo.lock; "
	describe    = readProject + "sed -i s/old/new/ app/lib/Cargo.toml; "
)

func upWithProject(t *testing.T, settings string) *cluster {
	c := upSmall(t)
	c.as("default").put(cargoProject...)
	c.setPolicy("[[merge]]\npath = 'Cargo.*'\nrule = 'keys'\n" + settings)
	return c
}

func TestApplyAndRevertJudgeAProjectAsAWhole(t *testing.T) {
	c := upWithProject(t, "")
	c.ok("tenant", "set", "default", "--allow-apply")
	c = c.as("default")
	for id, script := range map[string]string{"narrow": narrow, "update": update, "describe": describe} {
		c.sh(script, "--dry-run", "--id", id)
	}
	c.sh("echo version = 3 > other/Cargo.lock") // another project
	c.sh("mkdir app/new; touch app/new/Cargo.toml; echo version = 4 > app/new/Cargo.lock", "--dry-run", "--id", "nested")
	c.ok("apply", "narrow", "--id", "narrowed")
	c.ok("apply", "nested")
	contains(t, c.aborts(api.ReasonConflict, "apply", "update").Detail, "app/lib/Cargo.toml")
	c.ok("revert", "narrowed", "--id", "widened")
	c.ok("apply", "update", "--id", "updated")
	contains(t, c.aborts(api.ReasonConflict, "apply", "narrow").Detail, "app/Cargo.lock")
	contains(t, c.aborts(api.ReasonConflict, "revert", "widened").Detail, "app/Cargo.lock")
	c.ok("apply", "describe")
	c.ok("revert", "updated")
	c.ok("revert", "--all-of", "default", "--since", "0")
	c.prints("", "ls")
}

func TestOnlyACheckThatRunsLetsAProjectMerge(t *testing.T) {
	c := upWithProject(t, `check = "! grep -q '~1.2' app/lib/Cargo.toml || grep -q 1.2.0 app/Cargo.lock"`)
	c.sh(narrow, "--dry-run", "--id", "narrow")
	c.sh(`sed -i 's/^x = "1"/x = ">=1.1"/' app/lib/Cargo.toml`, "--dry-run", "--id", "raise")
	c.sh("rm app/Cargo.toml", "--dry-run", "--id", "remove")
	c.sh(update + describe)
	c.aborts(api.ReasonConflict, "apply", "remove", "--check", "true") // a removal starts no rule's check
	c.aborts(api.ReasonCheckFailed, "apply", "narrow", "--check", "true")
	c.aborts(api.ReasonCheckFailed, "apply", "narrow")
	c.ok("apply", "raise")
}

func TestRunsThatChangeAProjectTolerateNothingInIt(t *testing.T) {
	t.Parallel()
	for n, pair := range [][2]string{{narrow, update}, {update, narrow}, {narrow, update + describe}, {update + describe, narrow}} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			c := upWithProject(t, "readers = 'tolerate'\n")
			ended(t, c.race("second", pair[0]+awaitRival, pair[1], "--max-attempts", "1"), api.Aborted, api.ReasonConflict)
		})
	}
	t.Run("reader", func(t *testing.T) {
		c := upWithProject(t, "readers = 'tolerate'\n")
		ended(t, c.race("reader", readProject+"touch out; "+awaitRival, update, "--max-attempts", "1"), api.Committed, "")
	})
}

func TestRequirementsWithNoLockfileDoNotMerge(t *testing.T) {
	c := upSmall(t)
	c.put("package.json", "{\"name\": \"app\",\n\"license\": \"MIT\",\n\"dependencies\": {\n\"a\": \"1\",\n\"m\": \"1\",\n\"z\": \"1\"\n}}\n")
	c.setPolicy(c.ok("policy", "suggest"))
	add := func(name, before string) string {
		return fmt.Sprintf(`sed -i 's/^"%s"/"%s": "1",\n&/' package.json; `, before, name)
	}
	ended(t, c.race("adds", add("b", "m")+awaitRival, add("y", "z"), "--max-attempts", "1"), api.Aborted, api.ReasonConflict)
	c.aborts(api.ReasonConflict, "apply", "adds")
	ended(t, c.race("renames", "sed -i s/app/web/ package.json; "+awaitRival, "sed -i s/MIT/ISC/ package.json", "--max-attempts", "1"), api.Committed, "")
}

func TestAnImportJudgesAProjectAsAWhole(t *testing.T) {
	c, repo := upSmall(t), writeFiles(t, cargoProject...)
	shell(t, repo, "git init -q -b main; git add .; git commit -qm base")
	for name, script := range map[string]string{"narrow": narrow, "update": update, "describe": describe} {
		shell(t, repo, "git switch -qc "+name+" main; "+script+"git commit -qam "+name)
	}
	c.ok("import", repo, "--rev", "main")
	c.ok("import", repo, "--rev", "narrow", "--id", "narrowed")
	contains(t, c.aborts(api.ReasonConflict, "import", repo, "--rev", "update").Conflicts[0].Path, "app/lib/Cargo.toml")
	c.ok("revert", "narrowed")
	c.ok("import", repo, "--rev", "update")
	contains(t, c.aborts(api.ReasonConflict, "import", repo, "--rev", "narrow").Conflicts[0].Path, "app/Cargo.lock")
	c.setPolicy("[[merge]]\npath = 'Cargo.lock'\nrule = 'keys'\ncheck = 'true'\n")
	c.aborts(api.ReasonConflict, "import", repo, "--rev", "describe")
	c.setPolicy("")
	c.ok("import", repo, "--rev", "describe")
}
