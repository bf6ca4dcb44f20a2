package e2e

import (
	"os"
	"strings"
	"testing"
)

func TestCommandsThatDidNotDoTheirJobFail(t *testing.T) {
	c := upSmall(t)
	c.ok("tenant", "set", "red")
	token := strings.TrimSpace(c.ok("tenant", "token", "red"))
	contains(t, c.exits(1, "tenant", "revoke", "red", token+"A").stderr, "nothing was revoked")
	// A second try of one call is no mistake, though the token has gone.
	c.python(pythonRaises+`
import sys
from branchyard.cluster import Cluster, ClusterError
cluster = Cluster.from_environment()
def revoke(call): cluster.call("RevokeTokens", {"tenant": "red", "token": sys.argv[1], "fence": {"id": call}})
revoke("first")
revoke("first")
raises(ClusterError, revoke, "second")`, token)

	history := succeeds(c.client(nil).History(t.Context()))(t).Id
	c.ok("status", "--in-history", history)
	if got := c.try("status", "--in-history", strings.Repeat("0", len(history))); got.code == 0 {
		t.Errorf("another history has the status %s", got.stdout)
	}

	var said strings.Builder
	run := c.command(t.Context(), "run", "--dry-run", "--", "echo", "the answer")
	full := succeeds(os.OpenFile("/dev/full", os.O_WRONLY, 0))(t)
	defer full.Close()
	if run.Stdout, run.Stderr = full, &said; run.Run() == nil {
		t.Error("a run whose output was lost exited 0")
	}
	contains(t, said.String(), "branchyard logs", "no space left")
}
