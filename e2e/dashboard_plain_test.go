package e2e

import (
	"strings"
	"testing"
)

func TestTheDashboardHasRunsThatCountTakeTurns(t *testing.T) {
	c := up(t, oneOfEach...)
	b := c.dashboard()
	words, policy := adviceAfterRace(c, b, "n", "0\n", `n=$(cat n); sleep 0.3; echo $((n+1)) > n`)
	if !strings.Contains(words, "--reserve=n") || strings.Contains(words, "changelog") || policy != "" {
		t.Errorf("the advice is: %s", words)
	}
}

func TestTheDashboardListsDryRunsApartAndNamesAMissingPage(t *testing.T) {
	c := up(t, oneOfEach...)
	c.sh("true", "--dry-run", "--id", "rehearsed")
	c.run("false", "--id", "gave-up")
	b := c.dashboard()
	for state, ids := range map[string][2]string{"aborted": {"gave-up", "rehearsed"}, "dry_run": {"rehearsed", "gave-up"}} {
		b.visit("/runs?state=" + state)
		if rows := b.text("tbody"); !strings.Contains(rows, ids[0]) || strings.Contains(rows, ids[1]) {
			t.Errorf("under %s it lists:\n%s", state, rows)
		}
	}
	b.visit("/no/such")
	contains(t, b.text("#problem"), `no page "/no/such"`)
}
