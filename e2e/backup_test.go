package e2e

import (
	"maps"
	"os"
	"path/filepath"
	"testing"
)

func TestRestoreMakesTheSameWorkspace(t *testing.T) {
	c := up(t)
	c.ok("tenant", "set", "red", "--weight", "3")
	c.setPolicy("[[merge]]\npath = \"NEWS\"\nrule = \"append\"\n")
	c.sh(`echo a > NEWS; mkdir d; printf '\377' > "d/$(printf 'odd\377')"; ln -s NEWS link; chmod 700 NEWS
		branchyard context put k v; branchyard message send red one; branchyard message send red two
		branchyard counter add big 9223372036854775807`)
	c.sh("branchyard append NEWS b; branchyard counter add big 9223372036854775807")
	const odd = "\"odd\xff"
	c.sh(`odd=$(printf '"odd\377'); branchyard context put $odd w; branchyard counter add $odd 1; branchyard message send $odd three`)
	c.ok("counter", "add", odd, "1")
	keys := c.ok("context", "list")
	if inside := c.sh("branchyard context list"); inside != keys {
		t.Errorf("a run lists %q, and the head %q", inside, keys)
	}
	file := filepath.Join(t.TempDir(), "backup")
	c.ok("backup", file)
	contains(t, c.exits(1, "restore", file).stderr, "only into a new one")
	before, after := t.TempDir(), t.TempDir()
	c.ok("export", before)
	policy := c.ok("policy", "show")
	c.ok("down")

	restored := newCluster(t)
	whole, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	for name, damaged := range map[string]string{"cut": string(whole[:len(whole)-3]), "flipped": string(whole[:100]) + "??" + string(whole[102:]), "empty": ""} {
		contains(t, restored.exits(1, "restore", filepath.Join(writeFiles(t, name, damaged), name)).stderr, "not a whole backup")
	}
	restored.ok("restore", file)
	restored.ok("export", after)
	if got, want := describeTree(t, after), describeTree(t, before); !maps.Equal(got, want) {
		t.Errorf("restored %q, want %q", got, want)
	}
	restored.prints(policy, "policy", "show")
	restored.prints("v\n", "context", "get", "k")
	restored.prints("18446744073709551614\n", "counter", "get", "big")
	restored.prints(keys, "context", "list")
	restored.prints("2\n", "counter", "get", odd)
	restored.prints("three\n", "message", "list", odd)
	restored.as("red").prints("one\ntwo\n", "message", "list", "red")
	contains(t, restored.ok("tenant", "list", "--json"), `"weight":3`)
	restored.ok("verify")
}
