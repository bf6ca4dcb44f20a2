package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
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
