package e2e

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/branchyard/branchyard/internal/workspace/script"
)

// Go initialises packages in an order that one careless import changes.
func TestAScriptedAgentStartsWithoutTheServersLibraries(t *testing.T) {
	c := newCluster(t)
	c.env = append(c.env, "GODEBUG=inittrace=1")
	agent, whole := c.exits(70, "scripted-agent").stderr, c.exits(0, "--version").stderr
	if strings.Contains(agent, "init encoding/gob ") {
		t.Error("something imports encoding/gob, whose initialiser adds a twentieth to every start in a sandbox")
	}
	if supervisor := c.try("supervise-branch").stderr; strings.Contains(supervisor, "init github.com/opencontainers/go-digest ") {
		t.Error("the stand-ins and the supervisor start after the libraries for images")
	}
	for _, library := range []string{"github.com/cockroachdb/pebble/v2", "github.com/branchyard/branchyard/api", "net/http", "github.com/hanwen/go-fuse/v2/splice"} {
		if line := "init " + library + " "; strings.Contains(agent, line) || !strings.Contains(whole, line) {
			t.Errorf("only commands should initialise %s", library)
		}
	}
}

func TestTheSmallAgentRunsAScriptOnOneThread(t *testing.T) {
	steps := script.Script{Steps: []script.Step{{Op: script.Add, Path: "count", Number: 2}, {Op: script.Hang}}}
	dir := writeFiles(t, "script", string(steps.Encode()), "count", "40\n")
	output, err := exec.Command("../cmd/scripted-agent/build.sh", filepath.Join(dir, "agent")).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	c := up(t)
	c.ok("import", dir)
	c.sh(`GOMAXPROCS=1 ./agent <script &
		until grep -q 42 count; do kill -0 $! && sleep 0.05 || exit; done
		ls /proc/$!/task | wc -l >threads`)
	c.prints("42\n", "cat", "count")
	c.prints("1\n", "cat", "threads")
}
