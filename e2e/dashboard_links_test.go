package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/branchyard/branchyard/api"
)

func TestDashboardReachesEveryContendedPathAndOnlyRunsThatOpen(t *testing.T) {
	c := up(t)
	c.ok("tenant", "set", "red")
	const rewrite = "for n in a b c d e f g h i j; do echo $$ $RANDOM >> $n; done"
	c.sh(rewrite)
	c.ok("branch", "open", "--id", "loser", "--max-attempts", "1", "--tenant", "red")
	c.ok("branch", "exec", "loser", "--", "sh", "-c", rewrite)
	c.sh(rewrite)
	winner := c.aborts(api.ReasonConflict, "branch", "commit", "loser").Conflicts[0].Run
	b := c.dashboard()

	b.await("#later", "less contended")
	b.follow(chromedp.Click(chromedp.CSS("#later")))
	contains(t, b.text("#path-j"), "j")
	if b.text("#later") != "" || b.text("#path-a") != "" {
		t.Errorf("the second page has:\n%s", b.text("#contended"))
	}
	split := b.evaluate(`[...document.querySelectorAll("#recent td[data-label=State] span")].some((word) => word.getClientRects().length > 1)`)
	if split != "false" {
		t.Error("a run's outcome is split across lines")
	}

	b.visit("/runs")
	b.evaluate(`document.querySelector("[name=state]").value = "killed"`)
	b.follow(chromedp.Click(chromedp.CSS(".filters button")))
	b.evaluate("history.back()")
	b.await("#runs", "loser")
	if shown := b.evaluate(`document.querySelector("[name=state]").value`); strings.Contains(shown, "killed") {
		t.Errorf("after Back, the filter says %s over runs of every state", shown)
	}

	link := fmt.Sprintf("a[href='/run?id=%s']", winner)
	contains(t, b.visit("/run?id=loser"), winner)
	contains(t, b.text(link), winner)
	b.signIn("/run?id=loser", strings.TrimSpace(c.ok("tenant", "token", "red")))
	if contains(t, b.text("main"), "Lost"); b.text(link) != "" {
		t.Error("a tenant is given a link to another's run")
	}
}
