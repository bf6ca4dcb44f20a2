package e2e

import (
	"strings"
	"testing"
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
