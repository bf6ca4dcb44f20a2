package e2e

import (
	"context"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

func TestDashboardInABrowser(t *testing.T) {
	browser, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("needs chromium on PATH")
	}
	c := up(t)
	const markup = "<b id=planted>bold</b>"
	c.ok("tenant", "set", "red")
	c.ok("tenant", "set", "blue")
	c.put("NEWS", "old\n")
	c.ok("run", "--tenant", "red", "--detach", "--id", "loser", "-e", "M="+markup, "--", "sh", "-c",
		`echo "$M" > "$(echo "$M" | tr -d /)"; grep -q new NEWS && exit; echo "ready $M"; sleep 600`)
	c.awaitOutput("loser", "ready")
	c.sh("echo new > NEWS", "--id", "winner", "--tenant", "red")
	c.receipt("loser")

	var site string
	for _, node := range c.nodes() {
		if node.Role == "gateway" {
			site = "http://" + node.HTTPAddress
		}
	}
	response, err := http.Get(site + "/run?id=loser")
	if err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusUnauthorized {
		t.Fatalf("with no token: %v, %v", response, err)
	}

	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	ctx, closeBrowser := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(browser),
		chromedp.WSURLReadTimeout(patience), chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0))...)
	defer closeBrowser()
	ctx, closeTab := chromedp.NewContext(ctx)
	defer closeTab()
	do := func(steps ...chromedp.Action[chromedp.Void]) {
		t.Helper()
		if err := chromedp.Do(ctx, steps...); err != nil {
			t.Fatal(err)
		}
	}
	visit := func(path string) string {
		t.Helper()
		do(chromedp.Navigate(site + path))
		text, err := chromedp.Run(ctx, chromedp.Evaluate[string](`document.getElementById("planted") ? "" : document.querySelector("main").innerText`))
		if err != nil || text == "" {
			t.Fatalf("%s rendered an agent's markup, or: %v", path, err)
		}
		return text
	}
	signIn := func(tenant string) {
		t.Helper()
		contains(t, visit("/"), "token")
		do(chromedp.SendKeys(chromedp.CSS("#token"), strings.TrimSpace(c.ok("tenant", "token", tenant))+"\r"), chromedp.WaitVisible(chromedp.CSS(".figures")))
	}

	signIn("red")
	contains(t, visit("/?paused=1"), "commits a second", "NEWS", "rule =", "loser")
	contains(t, visit("/run?id=loser"), "Attempt 2", "Lost NEWS to run winner", "ready "+markup, "+"+markup)
	do(chromedp.Click(chromedp.CSS("header button")), chromedp.WaitVisible(chromedp.CSS("#token")))
	signIn("blue")
	if page := visit("/?paused=1") + visit("/run?id=loser"); strings.Contains(page, "winner") || strings.Contains(page, "bold") {
		t.Errorf("another tenant sees:\n%s", page)
	}
}
