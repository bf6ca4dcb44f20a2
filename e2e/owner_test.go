package e2e

import "testing"

func TestTheOperatorsWorkIsNotTheDefaultTenants(t *testing.T) {
	c := upSmall(t)
	c.ok("tenant", "set", "red")
	tenant := c.as("default")
	c.sh("touch damage", "--tenant", "red", "--id", "damage")
	tenant.sh("touch own")

	c.ok("tenant", "pause", "default")
	c.ok("tenant", "set", "default", "--max-bytes", "1")
	c.put("imported", "precious")
	c.ok("revert", "damage", "--id", "undo")
	c.ok("context", "put", "frozen", "yes")
	c.setPolicy("[[merge]]\npath = \"NEWS\"\nrule = \"append\"\n")
	c.ok("tenant", "set", "default", "--max-bytes", "0")
	c.ok("tenant", "resume", "default")

	if got := tenant.try("revert", "undo"); got.code == 0 {
		t.Error("the tenant reverted the operator's revert")
	}
	tenant.ok("revert", "--all-of", "default", "--since", "1h")
	c.prints("imported\n", "ls")
	contains(t, c.ok("context", "get", "frozen"), "yes")
}
