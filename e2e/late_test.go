package e2e

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/branchyard/branchyard/api"
)

// failOver runs a command through a gateway that keeps its first call of a method, and says that it is unavailable.
// The command asks again. The function that is returned delivers the kept call, as a paused gateway does when it resumes.
func (c *cluster) failOver(method string, code int, args ...string) (resume func()) {
	c.t.Helper()
	nodes := c.nodes()
	gateway := nodes[slices.IndexFunc(nodes, func(n nodeStatus) bool { return n.Role == "gateway" })]
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: gateway.HTTPAddress})
	forward.Transport = &http.Transport{Protocols: &protocols}
	var kept atomic.Pointer[http.Request]
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/"+method) || kept.Load() != nil {
			forward.ServeHTTP(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body)
		late := r.Clone(context.Background())
		late.Body = io.NopCloser(bytes.NewReader(body))
		kept.Store(late)
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	server.Config.Protocols = &protocols
	server.Start()
	defer server.Close()
	through := *c
	token := succeeds(os.ReadFile(filepath.Join(c.dir, "admin.token")))(c.t)
	through.env = append(slices.Clone(c.env), "BRANCHYARD_ADDR="+server.URL, "BRANCHYARD_TOKEN="+strings.TrimSpace(string(token)))
	through.exits(code, args...)
	return func() {
		c.t.Helper()
		answer := httptest.NewRecorder()
		if forward.ServeHTTP(answer, kept.Load()); answer.Code != http.StatusOK && answer.Code != http.StatusServiceUnavailable {
			c.t.Fatalf("the late %s was answered %d: %s", method, answer.Code, answer.Body)
		}
	}
}

func TestALateCopyOfAnOperatorsCallChangesNothing(t *testing.T) {
	c := up(t)
	c.ok("tenant", "set", "red")

	resume := c.failOver("Configure", 0, "retain", "5")
	c.ok("retain", "all")
	resume()
	if kept := decode[map[string]any](t, c.ok("status", "--json"))["keep_versions"]; kept != nil && fmt.Sprint(kept) != "0" {
		t.Errorf("%v versions are kept", kept)
	}

	resume = c.failOver("SetTenant", 0, "tenant", "pause", "red")
	c.ok("tenant", "resume", "red")
	resume()
	c.sh("touch resumed", "--tenant", "red")

	resume = c.failOver("RevokeTokens", 0, "tenant", "revoke", "red")
	red := c.as("red")
	resume()
	red.sh("touch trusted")

	resume = c.failOver("SetPolicy", 0, "policy", "set", filepath.Join(writeFiles(t, "policy.toml", "# first\n"), "policy.toml"))
	c.setPolicy("# second\n")
	resume()
	contains(t, c.ok("policy", "show"), "second")

	killTenant, killRun := c.failOver("Kill", 0, "kill", "--tenant", "red"), c.failOver("Kill", 1, "kill", "later")
	c.ok("run", "--detach", "--tenant", "red", "--id", "later", "--", "sleep", "600")
	killTenant()
	killRun()
	contains(t, c.ok("runs", "--live"), "later")
	c.ok("kill", "later")
}

func TestALateKillSparesRunsThatWereQueuedSince(t *testing.T) {
	b := newBacklog(t)
	resume := b.failOver("Kill", 1, "kill", "later")
	b.submit("later", "touch later")
	resume()
	for id := range b.results {
		if id != "later" {
			b.ok("kill", id)
		}
	}
	ended(t, decode[*api.Receipt](t, (<-b.results["later"]).stdout), api.Committed, "")
}
