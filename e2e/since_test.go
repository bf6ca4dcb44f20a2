package e2e

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestLogAndRevertByTenantAndTime(t *testing.T) {
	c := up(t)
	c.ok("tenant", "set", "red")
	c.ok("tenant", "set", "blue")
	var times []string
	var versions []uint64
	for i, tenant := range []string{"red", "blue", "red", "blue", "red"} {
		id := fmt.Sprint(tenant, i)
		c.sh(fmt.Sprintf("mkdir -p d; echo %d > d/%s", i, tenant), "--id", id, "--tenant", tenant)
		receipt := c.receipt(id)
		times, versions = append(times, time.Unix(0, receipt.EndedUnixNs).Format(time.RFC3339Nano)), append(versions, receipt.Version)
	}
	lists := func(want string, args ...string) {
		t.Helper()
		var log struct{ Commits []struct{ Run string } }
		if err := json.Unmarshal([]byte(c.ok(append([]string{"log", "--json"}, args...)...)), &log); err != nil {
			t.Fatal(err)
		}
		var runs []string
		for _, commit := range log.Commits {
			runs = append(runs, commit.Run)
		}
		if got := strings.Join(runs, " "); got != want {
			t.Errorf("log %q lists %q, want %q", args, got, want)
		}
	}
	for _, path := range []string{".", "d"} {
		lists("red4 red2 red0", path, "--tenant", "red")
		lists("blue3", path, "--tenant", "blue", "-n", "1")
		lists("red4 blue3", path, "--since", fmt.Sprint(versions[2]))
		lists("red4 blue3 red2", path, "--since", times[2])
		lists("blue3", path, "--since", times[2], "--tenant", "blue")
		lists("blue3 blue1", path, "--since", "2d", "--tenant", "blue")
		lists("", path, "--since", "0s")
	}
	lists("red4 red2", "d/red", "--since", times[1])
	lists("", "d/red", "--tenant", "blue")
	contains(t, c.exits(2, "log", "--since", "soon").stderr, "an age such as")
	contains(t, c.exits(2, "log", "--since", "2999-01-01").stderr, "not come yet")

	c.ok("revert", "--all-of", "red", "--since", times[2])
	if red, blue := c.ok("cat", "d/red"), c.ok("cat", "d/blue"); red != "0\n" || blue != "3\n" {
		t.Errorf("after the revert red has %q and blue %q", red, blue)
	}
}
