package e2e

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

const longPath = "services/payments/internal/reconciliation/providers/very_long_provider_name/settlement_report_generator_configuration.log"

// dashboard signs in as the operator, by what `up` prints.
func (c *cluster) dashboard() *browser {
	started := decode[struct {
		Dashboard string
		TokenFile string `json:"token_file"`
	}](c.t, c.ok("up", "--json"))
	contains(c.t, c.ok("up"), started.Dashboard, started.TokenFile)
	b := newBrowser(c.t, started.Dashboard)
	b.signIn("/", c.read(started.TokenFile))
	return b
}

func (c *cluster) read(path string) string {
	data, err := os.ReadFile(path)
	if err != nil {
		c.t.Fatal(err)
	}
	return string(data)
}

func (c *cluster) library() *client.Client {
	options, err := client.FromFolder(c.dir)
	if err != nil {
		c.t.Fatal(err)
	}
	library, err := client.New(options)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { library.Close() })
	return library
}

// contend has four runs execute a script at once, with their number as $0, and returns their conflict aborts.
func (c *cluster) contend(name, script string) (aborts uint32) {
	const runs = 4
	library := c.library()
	var group errgroup.Group
	for i := range runs {
		group.Go(func() error {
			_, err := library.Start(c.t.Context(), &api.RunSpec{Id: fmt.Sprint(name, i), Command: []string{"sh", "-c", script + "; sleep 1", fmt.Sprint(i)}})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		c.t.Fatal(err)
	}
	for i := range runs {
		receipt := c.receipt(fmt.Sprint(name, i))
		if aborts += receipt.ConflictAborts; receipt.Outcome != api.Committed {
			c.t.Fatalf("%v", receipt)
		}
	}
	return aborts
}

func TestDashboardShowsARunAsTextToItsTenantOnly(t *testing.T) {
	c := up(t)
	const markup = "<b id=planted>bold</b>"
	c.ok("tenant", "set", "red")
	c.ok("tenant", "set", "blue")
	c.put("NEWS", "old\n")
	c.ok("run", "--tenant", "red", "--detach", "--id", "loser", "-m", "subject\n\n"+markup, "-e", "M="+markup, "--", "sh", "-c",
		`echo "$M" > "$(echo "$M" | tr -d /)"; grep -q new NEWS && seq 1000 1500 && exit; printf "ready \033[1;31m$M\033[0m\n"; sleep 600`)
	c.awaitOutput("loser", "ready")
	c.sh("echo new > NEWS", "--id", "winner", "--tenant", "red")
	c.receipt("loser")
	if _, err := c.library().Run(t.Context(), &api.RunSpec{Id: "effects", Tenant: "red", Effects: []*api.Effect{
		{Kind: api.Effect_KIND_COUNTER_ADD, Key: "visits", Amount: 7},
		{Kind: api.Effect_KIND_CONTEXT_PUT, Key: "plan", Value: []byte("first\n" + markup)},
		{Kind: api.Effect_KIND_MESSAGE_SEND, Key: "inbox", Value: []byte("hello " + strings.Repeat("x", 2042))},
	}}); err != nil {
		t.Fatal(err)
	}

	b := c.dashboard()
	response, err := http.Get(b.site + "/run?id=loser")
	if err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusUnauthorized {
		t.Fatalf("with no token: %v, %v", response, err)
	}
	b.signIn("/run?id=loser", c.ok("tenant", "token", "red"))
	page := b.text("main")
	contains(t, page, "Attempt 2", "Lost NEWS to run winner", "ready "+markup+"\n", "+"+markup, "subject\n\n"+markup, "476 earlier lines", "1500")
	if strings.Contains(page, "\n1200\n") {
		t.Error("the long log is not folded")
	}
	b.fits("run")
	b.do(chromedp.Click(chromedp.CSS("#attempt-2 summary")))
	contains(t, b.text("main"), "\n1200\n")
	b.follow(chromedp.SendKeys(chromedp.CSS("#find"), "  effects \r"))
	contains(t, b.text("#effects"), "visits", "+7", "plan", "first\n"+markup, "inbox", "hello x", "2.0 KiB in all")
	b.fits("effects")
	contains(t, b.visit("/"), "NEWS", "loser")

	b.signIn("/", c.ok("tenant", "token", "blue"))
	for _, path := range []string{"/", "/runs", "/runs?tenant=red", "/runs?lost_on=NEWS", "/run?id=loser", "/run?id=effects"} {
		if page := b.visit(path); strings.Contains(page, "winner") || strings.Contains(page, "bold") || b.text(`a[href^="/run?"]`) != "" {
			t.Errorf("in %s another tenant sees:\n%s", path, page)
		}
	}
}

func TestDashboardWithManyTenants(t *testing.T) {
	c := up(t)
	library := c.library()
	var group errgroup.Group
	group.SetLimit(8)
	run := func(id, tenant string, kind api.Effect_Kind) {
		group.Go(func() error {
			_, err := library.Run(t.Context(), &api.RunSpec{Id: id, Tenant: tenant, Effects: []*api.Effect{{Kind: kind, Key: id}}})
			return err
		})
	}
	for i := range 40 {
		c.ok("tenant", "set", fmt.Sprint("t", i))
	}
	b, token := c.dashboard(), c.ok("tenant", "token", "t39")
	b.do(chromedp.Navigate("about:blank"))
	for i := range 100 { // t39 makes one commit in a hundred
		run(fmt.Sprint("good", i), fmt.Sprint("t", max(i%39, 39*(i/99))), api.Effect_KIND_MESSAGE_SEND)
	}
	for i := range 70 {
		run(fmt.Sprint("bad", i), fmt.Sprint("t", 7+i/60), api.Effect_KIND_MESSAGE_RECEIVE) // fails on an empty mailbox
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}

	contains(t, b.visit("/"), " ms / ")
	for i := range 40 {
		if rate, _ := strconv.ParseFloat(b.text(fmt.Sprintf(`#tenant-t%d [data-label="Commits/s"]`, i)), 64); rate == 0 {
			t.Errorf("the first view shows no rate for t%d", i)
		}
	}
	b.fits("tenants")

	b.do(chromedp.SendKeys(chromedp.CSS("#find"), "half an i"), chromedp.Focus(chromedp.CSS("#tenant-t30 a")))
	const state = `[document.getElementById("find").value, document.activeElement.href, Math.round(document.activeElement.getBoundingClientRect().top), scrollY > 0]`
	before := b.evaluate(state)
	c.ok("tenant", "set", "added", "--weight", "789")
	b.await("#tenant-added", "789")
	if after := b.evaluate(state); after != before || !strings.HasPrefix(after, "half an i,") || !strings.HasSuffix(after, ",true") {
		t.Errorf("an update changed the text, focus and scrolling from %s to %s", before, after)
	}

	b.visit("/runs")
	b.evaluate(`[document.forms[2].tenant.value = "t7", document.forms[2].state.value = "failed"]`)
	b.follow(chromedp.Click(chromedp.CSS(".filters button")))
	b.fits("runs")
	const ids = `[...document.querySelectorAll("tbody tr")].map(row => row.id).join(" ")`
	listed := strings.Fields(b.evaluate(ids))
	b.follow(chromedp.Click(chromedp.CSS("#older")))
	listed = append(listed, strings.Fields(b.evaluate(ids))...)
	for i := range 60 {
		if !slices.Contains(listed, fmt.Sprint("run-bad", i)) || len(listed) != 60 || b.text("#older") != "" {
			t.Fatalf("two pages of t7's failed runs list %v", listed)
		}
	}

	b.visit("/runs")
	b.do(chromedp.Focus(chromedp.CSS("tbody tr:nth-child(3) a")))
	focused := b.evaluate("document.activeElement.href")
	for i := range 200 {
		run(fmt.Sprint("later", i), fmt.Sprint("t", max(i%39, 39*(i%100/99))), api.Effect_KIND_MESSAGE_SEND)
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	eventually(t, "new runs fill the page", func() bool { return strings.Count(b.evaluate(ids), "later") == 50 })
	if now := b.evaluate("document.activeElement.href"); now != focused {
		t.Errorf("new runs moved the focus from %s to %s", focused, now)
	}

	b.signIn("/", token)
	percent := func(column string) float64 {
		number, _ := strconv.ParseFloat(strings.Trim(b.text(fmt.Sprintf(`#tenant-t39 [data-label=%q]`, column)), " %"), 64)
		return number
	}
	// The window may have lost some of the first hundred.
	if share := percent("Commit cost"); share < 0.65 || share > 1.5 || percent("Entitled") != 2.5 || b.text("#tenant-t1") != "" {
		t.Errorf("one of 40 tenants, with 1%% of the commits, sees:\n%s", b.text("#tenants"))
	}
}

func TestFollowingTheDashboardsAdviceEndsConflicts(t *testing.T) {
	c := up(t)
	c.put(longPath, "start\n", "logo.png", "\x89PNG\r\n\x00\x00", "table", numbered(40), "same", "one line\n")
	b, policy := c.dashboard(), ""
	races := []struct{ path, script, rule string }{
		{longPath, `echo "run $0" >> ` + longPath, "append"},
		{"table", `sed -i "s/^line $((4*$0))\$/changed $0/" table`, "lines"},
		{"logo.png", `printf '\211PNG\r\n\000%s' $0 > logo.png`, ""},
		{"same", `echo "run $0" > same`, ""},
	}
	for i, race := range races {
		for round := 0; c.contend(fmt.Sprintf("before%d-%d-", i, round), race.script) == 0; round++ {
			c.put("table", numbered(40))
		}
		b.visit("/")
		row := fmt.Sprintf("[id='path-%s']", race.path)
		b.await(row, "rule") // in the advice, or in why there is none
		if race.rule != "" {
			b.do(chromedp.Click(chromedp.CSS(row + " summary")))
		}
		if advised := b.text(row + " pre"); race.rule == "" && advised != "" || race.rule != "" && !strings.Contains(advised, race.rule) {
			t.Errorf("want the rule %q, got: %s", race.rule, b.text(row))
		}
		policy += b.text(row+" pre") + "\n"
	}
	b.fits("advice")
	c.setPolicy(policy)
	b.await("#contended", "before the policy was set")
	b.follow(chromedp.Click(chromedp.CSS("#path-same a")))
	if page := b.text("tbody"); !strings.Contains(page, "before3-") || strings.Contains(page, "before0-") {
		t.Errorf("the runs that lost on one path are:\n%s", page)
	}
	c.put("table", numbered(40))
	for i, race := range races[:2] {
		if aborts := c.contend(fmt.Sprintf("after%d-", i), race.script); aborts > 0 {
			t.Errorf("%d conflicts on %s under the advised policy:\n%s", aborts, race.path, policy)
		}
	}
}

func numbered(lines int) string {
	var text strings.Builder
	for i := range lines {
		fmt.Fprintln(&text, "line", i)
	}
	return text.String()
}

func TestDashboardShowsOutagesAndRecovers(t *testing.T) {
	c := up(t)
	c.sh("echo 1 > a", "--id", "earlier")
	b := c.dashboard()
	b.evaluate("window.neverReloaded = true")
	each := func(verb string, nodes ...string) {
		for _, node := range nodes {
			c.ok("node", verb, node)
		}
	}
	recovers := func() {
		t.Helper()
		c.ok("up")
		eventually(t, "the page recovers", func() bool {
			page := b.text("body")
			return strings.Contains(page, "earlier") && !strings.Contains(strings.ToLower(page), "unknown") && !strings.Contains(page, "out of date") && b.text("#outage") == ""
		})
	}

	each("stop", "store-1", "store-2", "store-3")
	b.await("#contended", "Unknown")
	b.await("#node-store-3", "down")
	b.await("#outage", "runs that need them cannot land")
	contains(t, b.text("#node-store-3 [data-label=Lag]"), "unknown")
	b.fits("no-stores")
	recovers()

	each("stop", "sequencer-1", "sequencer-2")
	b.await("#outage", "cannot reach a leading sequencer")
	for _, selector := range []string{"#contended", "#reservations", "#figures", "#tenant-default", "#node-store-1 [data-label=Lag]"} {
		contains(t, strings.ToLower(b.text(selector)), "unknown")
	}
	b.fits("no-leader")
	recovers()

	each("stop", "gateway-1")
	b.await("body", "out of date")
	recovers()
	if b.evaluate("window.neverReloaded") != "true" {
		t.Error("the page was reloaded")
	}
}

func TestDashboardKeepsNoOldFacts(t *testing.T) {
	c := up(t, "--workers", "1", "--slots", "1")
	c.ok("tenant", "set", "red")
	c.put(".gitignore", "*.log\n")
	c.sh("touch kept left-out.log", "--id", "ignoring")
	c.ok("retain", "1000")
	c.ok("run", "--detach", "--id", "first", "--", "sh", "-c", "echo ready; sleep 600")
	c.awaitOutput("first", "ready")
	b := c.dashboard()
	contains(t, b.visit("/run?id=ignoring"), "left-out.log", "ended at 2")
	contains(t, b.visit("/login"), "1000 versions that are retained")

	b.visit("/runs?state=live")
	b.evaluate(`document.querySelector("#run-first a").focus()`)
	c.ok("kill", "first")
	eventually(t, "the row with the focus stops saying that its run is running", func() bool { return !strings.Contains(b.text("main"), "running") })

	other := url.Values{"token": {c.ok("tenant", "token", "red")}}.Encode()
	b.evaluate(fmt.Sprintf(`void fetch("/login", {method: "POST", body: new URLSearchParams(%q)})`, other))
	b.await("header", "tenant red")

	c.ok("node", "stop", "gateway-1")
	b.await("body", "out of date")
	b.evaluate(`[document.querySelector("#live").click(), setTimeout(() => document.body.append("two rounds later"), 4500)]`)
	b.await("body", "two rounds later")
	contains(t, b.text("body"), "out of date")
}

func TestDashboardOverTLS(t *testing.T) {
	c := up(t)
	// A gateway uses TLS at any name but "localhost", so this spelling gets it on loopback.
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil || free.Close() != nil {
		t.Fatal(err)
	}
	address := strings.Replace(free.Addr().String(), "127.0.0.1", "LOCALHOST", 1)
	var plain nodeStatus
	for _, node := range c.nodes() {
		if node.Name == "gateway-2" {
			plain = node
		}
	}
	c.ok("node", "stop", plain.Name)
	settings := writeFiles(t, "node.json", strings.ReplaceAll(c.read(filepath.Join(c.dir, "nodes", plain.Name+".json")), plain.HTTPAddress, address))
	gateway := c.command(t.Context(), "serve", "--config", filepath.Join(settings, "node.json"), "--data", t.TempDir())
	if err := gateway.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = gateway.Wait() })

	// Chromium is told to trust only the key that the cluster's authority vouches for.
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM([]byte(c.read(filepath.Join(c.dir, "authority.pem"))))
	config.ServerName, _, _ = net.SplitHostPort(plain.HTTPAddress)
	var key [sha256.Size]byte
	eventually(t, "the gateway serves TLS", func() bool {
		conn, err := tls.Dial("tcp", address, config)
		if err == nil {
			key = sha256.Sum256(conn.ConnectionState().PeerCertificates[0].RawSubjectPublicKeyInfo)
			conn.Close()
		}
		return err == nil
	})
	b := newBrowser(t, "https://"+address, chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(key[:])))
	b.signIn("/runs?state=committed", c.read(filepath.Join(c.dir, "admin.token")))
	c.sh("echo 1 > a", "--id", "over-tls")
	b.await("#runs", "over-tls")
	if got := b.evaluate("[location.protocol, location.search, document.cookie]"); got != "https:,?state=committed," {
		t.Errorf("the protocol, query and readable cookies are %s", got)
	}
}
