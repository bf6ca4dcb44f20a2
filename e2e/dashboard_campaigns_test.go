package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/branchyard/branchyard/api"
)

func TestDashboardFollowsACampaignForItsTenantOnly(t *testing.T) {
	c := up(t)
	c.ok("tenant", "set", "red")
	c.ok("tenant", "set", "blue")
	const planted = `<b id="planted">x</b>`
	lines := []string{shellLine(planted, "exit 3"), shellLine("slow", "sleep 600"), shellLine("later", "true", "slow")}
	for i := range 20 {
		lines = append(lines, shellLine(fmt.Sprint("r", i), fmt.Sprint("sleep 0.2; exit ", max(0, i%5-3)*3)))
	}
	c.ok("campaign", "start", "upgrade", campaignFile(t, lines...), "--tenant", "red", "--parallel", "3")

	b := c.dashboard()
	contains(t, b.visit("/campaigns"), "upgrade", "red", "running")
	b.fits("campaigns")
	b.follow(chromedp.Click(chromedp.CSS(`#campaigns td a`)))
	b.await("#failures", "exit 3\t5")
	b.await("#about", "16\ncommitted")
	contains(t, b.text("#failures"), planted)
	if points := strings.Fields(b.evaluate(`document.querySelector("polyline.committed").getAttribute("points")`)); len(points) < 3 ||
		points[0] != "0.0,99.0" || points[len(points)-1] != "100.0,30.8" {
		t.Errorf("16 of 23 runs are drawn as %v", points)
	}
	b.fits("campaign")
	c.ok("campaign", "cancel", "upgrade", "--tenant", "red")
	b.await("#failures", "cancelled\t1")

	b.signIn("/campaigns", c.ok("tenant", "token", "blue"))
	contains(t, b.text("main"), "None yet")
	contains(t, b.visit("/campaign?tenant=red&name=upgrade"), "this token is for")
}

func TestDashboardTellsTheTruthOfRunsThatNeverStarted(t *testing.T) {
	c := up(t, "--workers", "1")
	red := strings.Repeat("r", 48)
	c.ok("tenant", "set", red)
	eventually(t, "the gateway counts", func() bool { return c.activity().SpanMs > 0 })
	c.ok("campaign", "start", "upgrade", campaignFile(t, shellLine("first", "exit 1"), shellLine("second", "true", "first")), "--tenant", red)
	c.try("campaign", "wait", "upgrade", "--tenant", red)
	c.ok("campaign", "start", "explore", campaignFile(t, shellLine("dry", "true")), "--dry-run")
	c.ok("campaign", "wait", "explore")

	b := c.dashboard()
	contains(t, b.visit("/run?id=second"), "campaign retry upgrade --tenant "+red, "Ran\nnever")
	contains(t, b.visit("/campaigns"), "done\t0\t0\t0\t1\t0")
	c.race("loser", "cat n || true; echo 1 >n; "+awaitRival, "echo 2 >n")
	eventually(t, "the race's three commits are counted", func() bool { return c.countedCommits() >= 3 })
	if counted := c.countedCommits(); counted != 3 {
		t.Errorf("3 commits are counted as %d", counted)
	}
	contains(t, b.visit("/runs?lost_on=+n+"), "loser")
	b.fits("runs of a tenant with a long name")

	queue := func(name string, waiting int) {
		lines := []string{shellLine(name, "sleep 600")}
		for i := range waiting {
			lines = append(lines, shellLine(fmt.Sprint(name, i), "true", name))
		}
		c.ok("campaign", "start", name, campaignFile(t, lines...))
	}
	queue("page", 49)
	if strings.Contains(b.visit("/runs")+b.visit("/runs?state=live"), "More live runs") {
		t.Error("50 runs lead to a second page")
	}
	queue("flood", 1100)
	contains(t, b.visit("/runs"), "More live runs")
	contains(t, b.visit("/runs?state=live&skip=1000"), "Some queued runs may be missing")
	c.ok("campaign", "cancel", "flood")
	contains(t, c.try("receipt", "--wait", "--json", "flood1099").stdout, api.ReasonCancelled)
	b.visit("/")
	b.await("#contended", "n\t1")
	b.await("#recent", "loser")
}

func (c *cluster) activity() *api.Activity {
	activity, err := c.library().Activity(c.t.Context())
	c.must(err)
	return activity
}

func (c *cluster) countedCommits() (commits uint64) {
	for _, tenant := range c.activity().Tenants {
		commits += tenant.Commits
	}
	return commits
}
