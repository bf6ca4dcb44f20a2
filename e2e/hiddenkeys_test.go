package e2e

import (
	"encoding/pem"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/klauspost/compress/zstd"

	"github.com/branchyard/branchyard/api"
)

// keyHost is a cluster whose workers trust a mock. That answers with what follows "real-key-" in a request, and an echo.
type keyHost struct {
	*cluster
	host string
	// ask is a script that prints its answer.
	ask string
}

const keyStart = "real-key-"

func upWithKeyHost(t *testing.T, workers string) keyHost {
	t.Parallel()
	takeClusterSlot(t)
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		sent := r.Header.Get("X-Key")
		if _, password, isBasic := r.BasicAuth(); isBasic {
			sent = password
		}
		if which, isKey := strings.CutPrefix(sent, keyStart); !isKey {
			w.Header().Set("WWW-Authenticate", `Basic realm="mock"`)
			http.Error(w, "no key", http.StatusUnauthorized)
		} else if r.URL.Path == "/repo/info/refs" {
			fmt.Fprintf(w, "%040d\trefs/heads/%s\n", 1, which)
		} else {
			fmt.Fprintln(w, which, sent)
		}
	}))
	t.Cleanup(server.Close)
	dir := writeFiles(t, "mock.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
	c := newCluster(t)
	c.env = append(c.env, "SSL_CERT_FILE="+dir+"/mock.pem")
	c.ok("up", "--sequencers", "1", "--stores", "1", "--gateways", "1", "--workers", workers)
	return keyHost{c, server.Listener.Addr().String(), `curl -sS --noproxy '' -H "X-Key: $KEY" ` + server.URL}
}

func (c keyHost) setKey(tenant, which string, flags ...string) {
	c.t.Helper()
	c.ok(append([]string{"tenant", "set", tenant, "--secret", "KEY=" + keyStart + which, "--for-host", c.host}, flags...)...)
}

// answers waits until a command prints something, since a worker hears of new settings a little later.
func (c keyHost) answers(want string, args ...string) {
	c.t.Helper()
	eventually(c.t, "the answer "+want, func() bool { return c.try(args...).stdout == want+"\n" })
}

func TestProgramsUseAHiddenKeyWithNoSetUp(t *testing.T) {
	c := upWithKeyHost(t, "1")
	c.setKey("default", "one\r\n", "--secret", "PLAIN=readable")
	contains(t, c.sh(`unset NO_PROXY no_proxy; echo $PLAIN | rev; `+c.ask+`
		curl -sS -u "me:$KEY" https://`+c.host+` | sed s/^/basic-/
		wget -qO- --header "X-Key: $KEY" https://`+c.host+` | sed s/^/wget-/
		git ls-remote "https://me:$KEY@`+c.host+`/repo"
		python3 -c 'import os, urllib.request as u
print("python", u.urlopen(u.Request("https://`+c.host+`", headers={"X-Key": os.environ["KEY"]})).read())'`),
		"elbadaer\none ***\nbasic-one ***\nwget-one ***\n", "refs/heads/one", `python b'one ***\n'`)

	// An image that has no list of authorities gets one that it cannot change.
	archive := t.TempDir() + "/image.tar"
	succeeds(0, tarball.WriteToFile(archive, succeeds(name.NewTag("tools"))(t), shellImage(t, "")))(t)
	c.ok("image", "add", "tools", archive)
	contains(t, c.sh(`read line <$SSL_CERT_FILE; echo $line $KEY; ! true >>$SSL_CERT_FILE`, "--image", "tools"), "BEGIN CERTIFICATE----- branchyard-hidden-key-")

	// Each tenant's placeholder stands only for its own key, and one with no key has only a tunnel.
	c.setKey("red", "red")
	c.ok("tenant", "set", "blue", "--allow-host", c.host)
	placeholder := strings.TrimSpace(c.sh("echo $KEY"))
	c.prints("red ***\n", "run", "--tenant", "red", "--", "sh", "-c", c.ask)
	c.prints("no key\n", "run", "--tenant", "blue", "-e", "KEY="+placeholder, "--", "sh", "-c", `test ! -e /.branchyard/trust && `+c.ask+` -k$SSL_CERT_FILE`)

	// Both clients replace the whole list.
	c.python(`
from branchyard.cluster import Cluster
Cluster.from_environment().set_secrets("default", {"KEY": "` + keyStart + `python", "A": "plain"}, for_hosts={"KEY": "` + c.host + `"})`)
	c.answers("python ***", "run", "--", "sh", "-c", c.ask)
	key := &api.HiddenKey{Name: "KEY", Value: keyStart + "go", Hosts: []string{c.host}}
	if set := succeeds(c.library().SetTenant(t.Context(), &api.Tenant{Name: "default", HiddenKeys: []*api.HiddenKey{key}}))(t); len(set.Secrets) > 0 || set.HiddenKeys[0].Value != "" {
		t.Errorf("the tenant is shown as %v", set)
	}
	c.answers("go ***", "run", "--", "sh", "-c", c.ask)

	for cause, flags := range map[string][]string{
		"must follow":     {"--for-host", "a.test", "--secret", "A=" + keyStart},
		"one host's name": {"--secret", "A=" + keyStart, "--for-host", "*.a.test"},
		"is empty":        {"--secret", "A=", "--for-host", "a.test"},
		"fewer than 8":    {"--secret", "A=true", "--for-host", "a.test"},
		"is also in":      {"--secret", "B=https://me:" + keyStart + "@a.test", "--secret", "A=" + keyStart, "--for-host", "a.test"},
		"line break":      {"--secret", "A=" + keyStart + "\nmore", "--for-host", "a.test"},
		"given twice":     {"--secret", "A=plain", "--secret", "A=" + keyStart, "--for-host", "a.test"},
		"runs can read":   {"--secret", "B=" + keyStart, "--secret", "A=" + keyStart, "--for-host", "a.test"},
	} {
		got := c.try(append([]string{"tenant", "set", "default"}, flags...)...)
		if got.code == 0 || !strings.Contains(got.stderr, cause) || strings.Contains(got.stderr, keyStart) {
			t.Errorf("%q: exit %d, %s", flags, got.code, got.stderr)
		}
	}
	c.prints("go ***\n", "run", "--", "sh", "-c", c.ask)
}

func TestAHiddenKeyServesEveryKindOfRunAndIsKeptNowhere(t *testing.T) {
	c := upWithKeyHost(t, "2")
	// Each sandbox saves all that it was given, and its answer.
	save := func(file string) string {
		return `{ cat /proc/[0-9]*/environ /.branchyard/trust/* 2>/dev/null | tr '\0' '\n'; ` + c.ask + `; } | tee ` + file + ` | tail -1`
	}
	c.setKey("default", "one", "--check-setup", c.ask+" >/cache/answer", "--required-check", `test "$(`+c.ask+`)" = "$(cat /cache/answer)" && grep -q '[*]' /cache/answer`)
	c.ok("run", "--queue", "--id", "queued", "--", "sh", "-c", save("queued"))
	c.ok("campaign", "start", "some", writeFiles(t, "runs", fmt.Sprintf(`{"command": ["sh", "-c", %q]}`, save("campaign")))+"/runs")
	c.ok("campaign", "wait", "some")
	c.receipt("queued")

	b := c.open()
	ask := b.script(`KEY=$(cat ~/key); ` + c.ask)
	b.exec(`echo $KEY >~/key; ` + save("open"))
	snapshot := strings.TrimSpace(c.ok("branch", "snapshot", b.id, "--keep", "/home/agent"))
	c.move(b)
	c.answers("one ***", ask...)
	c.setKey("default", "two")
	c.answers("two ***", ask...)
	contains(t, c.sh(`KEY=$(cat ~/key); `+c.ask, "--dry-run", "--from", snapshot), "two ***\n")
	b.commit(0) // its check passes only if the set-up step has run again
	for _, file := range []string{"queued", "campaign", "open"} {
		contains(t, c.ok("cat", file), "KEY=branchyard-hidden-key-", "\none ***\n")
	}
	c.prints("***\n", "run", "--", "echo", keyStart+"two") // a slip is masked as with any secret

	backup := t.TempDir() + "/backup"
	c.ok("backup", backup)
	file, exported := succeeds(os.Open(backup))(t), t.TempDir()
	defer file.Close()
	kept := map[string]string{"the backup": string(succeeds(io.ReadAll(succeeds(zstd.NewReader(file))(t)))(t))}
	c.ok("export", exported)
	for _, args := range [][]string{{"tenant", "list", "--json"}, {"runs", "--json"}, {"log", "--json"}, {"status", "--json"}, {"logs", "queued"}, {"logs", b.id}} {
		kept[args[0]] += c.ok(args...)
	}
	for _, folder := range []string{c.dir + "/logs", exported} {
		succeeds(0, filepath.WalkDir(folder, func(path string, _ fs.DirEntry, err error) error {
			content, _ := os.ReadFile(path) // some are folders
			kept[path] = string(content)
			return err
		}))(t)
	}
	contains(t, kept["the backup"], "had_secrets", "KEY=branchyard-hidden-key-")
	for where, text := range kept {
		if strings.Contains(text, keyStart) || strings.Contains(text, "PRIVATE KEY") {
			t.Errorf("%s has a key", where)
		}
	}

	b = c.open()
	b.exec(`echo $KEY >~/key`)
	c.ok("tenant", "set", "default", "--secret", "")
	c.answers("no key", b.script(`test -z "$KEY"; KEY=$(cat ~/key); `+c.ask+" -k")...)
}
