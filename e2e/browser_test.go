package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

// A browser is one tab of Chromium on one gateway's dashboard.
type browser struct {
	t    *testing.T
	tab  context.Context
	site string
}

func newBrowser(t *testing.T, site string, options ...chromedp.ExecAllocatorOption) *browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("needs chromium on PATH")
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*patience)
	t.Cleanup(cancel)
	options = append(options, chromedp.ExecPath(path), chromedp.WSURLReadTimeout(patience), chromedp.WindowSize(1280, 800),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("no-proxy-server", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE localhost, EXCLUDE 127.*"))
	ctx, closeBrowser := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], options...)...)
	t.Cleanup(closeBrowser)
	tab, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	return &browser{t, tab, strings.TrimSuffix(site, "/")}
}

func (b *browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.tab, steps...); err != nil {
		b.t.Fatal(err)
	}
}

// evaluate returns a script's value as text.
func (b *browser) evaluate(script string) string {
	b.t.Helper()
	value, err := chromedp.Run(b.tab, chromedp.Evaluate[string]("String("+script+")"))
	if err != nil {
		b.t.Fatalf("%s: %v", script, err)
	}
	return value
}

// text returns what shows in the first element that a selector finds. It fails if an agent's markup was rendered.
func (b *browser) text(selector string) string {
	b.t.Helper()
	if b.evaluate(`document.getElementById("planted")`) != "null" {
		b.t.Fatal("the page rendered an agent's markup")
	}
	return b.evaluate(fmt.Sprintf(`document.querySelector(%q)?.innerText ?? ""`, selector))
}

func (b *browser) visit(path string) string {
	b.t.Helper()
	b.do(chromedp.Navigate(b.site + path))
	return b.text("main")
}

// follow does something that loads another page, and waits for that.
func (b *browser) follow(step chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	b.evaluate(`document.body.id = "left"`)
	b.do(step, chromedp.WaitReady(chromedp.CSS("body:not(#left) main")))
	eventually(b.t, "the page has loaded", func() bool { return b.evaluate("document.readyState") == "complete" })
}

func (b *browser) signIn(path, token string) {
	b.t.Helper()
	b.do(chromedp.Navigate(b.site + path))
	if b.text("header button") != "" {
		b.follow(chromedp.Click(chromedp.CSS("header button")))
	}
	contains(b.t, b.visit(path), "token")
	b.follow(chromedp.SendKeys(chromedp.CSS("#token"), strings.TrimSpace(token)+"\r"))
}

// await waits for the page to show something by itself.
func (b *browser) await(selector, text string) {
	b.t.Helper()
	eventually(b.t, selector+" shows "+text, func() bool { return strings.Contains(b.text(selector), text) })
}

// fits fails if any text is cut off or needs sideways scrolling, on a laptop or a phone.
// It leaves screenshots in the folder that SCREENSHOTS names, if any.
func (b *browser) fits(name string) {
	b.t.Helper()
	for _, width := range []int64{390, 1280} {
		b.do(chromedp.EmulateViewport(width, 800))
		if cut := b.evaluate(`[...document.querySelectorAll("html, section, td, pre, dd")].find(e => e.scrollWidth > e.clientWidth + 1)?.outerHTML ?? ""`); cut != "" {
			b.t.Errorf("at %d px, this does not fit in %s: %.300s", width, name, cut)
		}
		if dir := os.Getenv("SCREENSHOTS"); dir != "" {
			image, err := chromedp.Run(b.tab, chromedp.FullScreenshot(100))
			if err != nil || os.WriteFile(filepath.Join(dir, fmt.Sprintf("%s-%d.png", name, width)), image, 0o644) != nil {
				b.t.Errorf("no screenshot: %v", err)
			}
		}
	}
}
