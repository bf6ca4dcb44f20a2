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
	visit := func(path string) (text string) {
		t.Helper()
		var planted bool
		if err := chromedp.Run(ctx, chromedp.Navigate(site+path), chromedp.Text("main", &text, chromedp.ByQuery),
			chromedp.Evaluate(`document.getElementById("planted") !== null`, &planted)); err != nil || planted {
			t.Fatalf("%s: %v; an agent's markup was rendered: %v", path, err, planted)
		}
		return text
	}
	signIn := func(tenant string) {
		t.Helper()
		contains(t, visit("/"), "token")
		if err := chromedp.Run(ctx, chromedp.SendKeys("#token", strings.TrimSpace(c.ok("tenant", "token", tenant))+"\r", chromedp.ByQuery),
			chromedp.WaitVisible(".figures", chromedp.ByQuery)); err != nil {
			t.Fatal(err)
		}
	}

	signIn("red")
	contains(t, visit("/?paused=1"), "commits a second", "NEWS", "rule =", "loser")
	contains(t, visit("/run?id=loser"), "Attempt 2", "Lost NEWS to run winner", "ready "+markup, "+"+markup)
	if err := chromedp.Run(ctx, chromedp.Click("header button", chromedp.ByQuery), chromedp.WaitVisible("#token", chromedp.ByQuery)); err != nil {
		t.Fatal(err)
	}
	signIn("blue")
	if page := visit("/?paused=1") + visit("/run?id=loser"); strings.Contains(page, "winner") || strings.Contains(page, "bold") {
		t.Errorf("another tenant sees:\n%s", page)
	}
}
