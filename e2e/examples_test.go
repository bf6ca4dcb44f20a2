package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/branchyard/branchyard/api"
)

func example(t *testing.T, name string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join("..", "examples", name))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestShellExample(t *testing.T) {
	c := up(t)
	c.put("NEWS", "")
	c.setPolicy("[[merge]]\npath = 'NEWS'\nrule = 'append'\n")
	var group sync.WaitGroup
	for i := range 6 {
		group.Go(func() {
			got := c.try("run", "--max-attempts", "1", "--", "sh", "-c", example(t, "shell/release-note.sh"), "sh", fmt.Sprint("note ", i))
			if got.code != 0 || !strings.Contains(got.stdout, "NEWS | 1 +") {
				t.Errorf("got %+v", got)
			}
		})
	}
	group.Wait()
	contains(t, c.ok("cat", "NEWS"), "note 0\n", "note 1\n", "note 2\n", "note 3\n", "note 4\n", "note 5\n")
	c.prints("6\n", "counter", "get", "notes")
	if got := strings.Count(c.ok("message", "list", "reviews"), "added a note"); got != 6 {
		t.Errorf("got %d messages", got)
	}
}

func TestGoExample(t *testing.T) {
	c := up(t)
	tools := t.TempDir()
	shell(t, "..", "CGO_ENABLED=0 go build -o "+tools+"/word-count ./examples/go")
	c.ok("import", tools, "--prefix", "tools")
	c.put("a", "one two\n", "b", "three four five\n")
	c.ok("message", "send", "jobs", "a")
	c.ok("message", "send", "jobs", "b")
	var group sync.WaitGroup
	for range 3 {
		group.Go(func() {
			if receipt := c.run("tools/word-count"); receipt.Outcome != api.Committed {
				t.Errorf("got %v", receipt)
			}
		})
	}
	group.Wait()
	c.prints("2\n", "cat", "counts/a")
	c.prints("3\n", "cat", "counts/b")
	c.prints("5\n", "counter", "get", "words")
}

func TestPythonExamples(t *testing.T) {
	c := up(t, "--workers", "1")
	contains(t, c.python(example(t, "python/race.py")), "total: 8\n")

	c.put("pages/changed", "old\n", "pages/gone", "gone\n", "pages/kept", "kept\nmore\n")
	const withRival = `
import os, branchyard
submit = branchyard.Branch.submit
def wait_and_submit(branch):
    os.system(os.environ["WAIT"])
    return submit(branch)
branchyard.Branch.submit = wait_and_submit
exec(os.environ["AGENT"])`
	receipt := c.race("summarize", `python3 -c "$MAIN"`, "echo new > pages/changed; echo added > pages/added; rm pages/gone",
		"-e", "MAIN="+withRival, "-e", "AGENT="+example(t, "python/summarize.py"), "-e", "WAIT="+awaitRival)
	logs := c.try("logs", "summarize")
	if receipt.Outcome != api.Committed || receipt.Repairs != 1 || strings.Count(logs.stdout, "summarizing kept") != 1 {
		t.Fatalf("got %v: %+v", receipt, logs)
	}
	if got := c.sh("cat summaries/*"); got != "added\nnew\nkept\n" {
		t.Errorf("the summaries are %q", got)
	}
}

func TestTrialExample(t *testing.T) {
	c := up(t, "--workers", "1")
	repo := writeFiles(t, "go.mod", "module example.com/sample\n\ngo 1.21\n", "go.sum", "example.com/old v1.0.0/go.mod h1:"+strings.Repeat("A", 43)+"=\n",
		"CHANGELOG.md", "# Changelog\n\n## Unreleased\n\n- Begin.\n",
		"sample.go", "package sample\n\nfunc A() {\n}\n\n// B is next.\nfunc B() {}\n\n// C is last.\nfunc C() {\n}\n")
	shell(t, repo, "git init -q; git add .; git commit -qm first")
	contains(t, c.python("import runpy; runpy.run_path('../examples/trial/trial.py', run_name='__main__')", repo, "--agents=3", "--think=0"),
		"landed: 3 of 3", "every exported commit builds")
}
