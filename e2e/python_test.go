package e2e

import (
	"context"
	"crypto/tls"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/pki"
)

// python runs a program outside any sandbox, with the package and the binary under test, and returns its output.
func (c *cluster) python(source string, args ...string) string {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	defer cancel()
	command := exec.CommandContext(ctx, "python3", append([]string{"-B", "-c", source}, args...)...)
	command.Env = append(slices.Clone(c.env), "PYTHONPATH=../python", "PATH="+filepath.Dir(program)+":"+os.Getenv("PATH"))
	output, err := command.CombinedOutput()
	if err != nil {
		c.t.Fatalf("python: %v\n%s", err, output)
	}
	return string(output)
}

const pythonRaises = `
def raises(kind, call, *args, **options):
    try:
        call(*args, **options)
    except kind as error:
        return error
    raise AssertionError(f"{call.__name__}{args} did not raise {kind.__name__}")
`

func TestPythonAgent(t *testing.T) {
	c := up(t)
	c.put("dir/text", "a\r\nb\r\n", "keys", "k=v\n")
	c.ok("message", "send", "inbox", "hello")
	c.ok("run", "--", "python3", "-c", pythonRaises+`
import pathlib, branchyard
b = branchyard.Branch()
assert b.read_text(pathlib.Path("dir/text")) == "a\r\nb\r\n" and b.read_many(["none", "keys"]) == [None, b"k=v\n"]
assert b.listdir() == ["dir/", "keys"] and b.stat("dir").is_dir and b.stat("keys").size == 4
raises(FileNotFoundError, b.read, "none")
raises(IsADirectoryError, b.read, "dir")
raises(OSError, b.write, "../out", "")
b.write("odd \udcff\n", bytes(3 << 20)); b.rename("odd \udcff\n", "large"); b.write("gone", ""); b.remove("gone")
assert b.read("large") == open("large", "rb").read() == bytes(3 << 20)
b.edit("new", "é\n"); b.append("new", b"2\n"); b.set_line("new", 1, "two"); b.set_entry("keys", "a", "")
assert (b.line("new", 0), b.line("new", 5), b.entry("keys", "a"), b.entry("keys", "z")) == ("é", None, "", None)
b.counter_add("n", 2**62); b.counter_add("m", -1)
b.context_put("a/1", ""); b.context_put("a/2", "x"); b.context_delete("a/2")
assert (b.counter_get("n"), b.context_get("a/1"), b.context_get("a/2"), b.context_list("a/")) == (2**62, b"", None, {"a/1": b""})
assert (b.messages("inbox"), b.receive("inbox"), b.receive("inbox"), b.stale()) == ([b"hello"], b"hello", None, [])
b.send("outbox", "done")
assert not b.submit_or_restart()`)
	c.prints("é\ntwo\n", "cat", "new")
	c.prints("a=\nk=v\n", "cat", "keys")
	contains(t, c.ok("message", "list", "outbox"), "done")
}

func TestPythonClient(t *testing.T) {
	c := up(t)
	c.ok("tenant", "set", "small", "--max-live-runs", "1")
	c.python(pythonRaises + `
from branchyard.cluster import *
raises(RuntimeError, __import__("branchyard").Branch)
c = Cluster.from_environment()
first = c.start('cat > "$NAME"; branchyard counter add n 5; branchyard context put k v', id="first", env={"NAME": '"q'}, stdin=b"\xff").wait()
assert first.committed and first.version == c.head() and c.start("false", id="first").wait() == first
assert (c.read('"q'), c.counter("n"), c.counter("n", at=0), c.context("k")) == (b"\xff", 5, 0, b"v")
assert raises(ClusterError, c.read, '"q', at=0).code == raises(ClusterError, c.read, "\udcff").code == "not_found"
assert c.start("mkdir d; head -c 17M /dev/zero > d/large; : > d/empty").wait().committed and (len(c.read("d/large")), c.read("d/empty")) == (17 << 20, b"")
assert raises(ClusterError, c.read, "d").code == "invalid_argument"
failed = c.start(["sh", "-c", "exit 3"]).wait()
assert (failed.outcome, failed.exit_code, failed.version) == ("aborted", 3, None)
assert c.start("sleep 600", timeout=0.1).wait().reason == "time_limit"
assert c.start("echo x > kept", id="dry", dry_run=True).wait().reason == "dry_run"
assert c.apply("dry", check="false").wait().reason == "check_failed"
assert c.apply("dry", id="land", depends=["*.md"]).wait().committed and c.read("kept") == b"x\n"
assert c.revert("land").wait().committed and raises(ClusterError, c.read, "kept")
live = c.start("sleep 600", tenant="small")
assert raises(Refused, Cluster.from_environment(patience=0).start, "true", tenant="small").retry_after > 0
assert live.poll() is None and live.kill().outcome == "killed" and live.poll()`)

	c.ok("node", "stop", "gateway-1")
	c.python(`
from branchyard.cluster import Cluster
assert all(Cluster.from_environment().start("true").wait().committed for _ in range(8))`)
}

// The token goes only to a gateway whose certificate the token's own authority signed.
func TestPythonPinsTLS(t *testing.T) {
	c := up(t)
	own, err := identity.Open(c.dir)
	if err != nil {
		t.Fatal(err)
	}
	must := func(credentials pki.Credentials, err error) pki.Credentials {
		if err != nil {
			t.Fatal(err)
		}
		return credentials
	}
	gateway := must(own.Issue("g", identity.Gateway, ""))
	foreign := must(must(pki.NewAuthority()).Issue("g", identity.Gateway, ""))
	borrowed := foreign
	borrowed.Authority = gateway.Authority
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: own.Gateways()[0]})
	for want, credentials := range map[string]pki.Credentials{
		"committed":                 gateway,
		"for another cluster":       foreign,
		"CERTIFICATE_VERIFY_FAILED": borrowed,
		"is not a gateway":          must(own.Issue("w", identity.Worker, "")),
	} {
		var reached atomic.Bool
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			reached.Store(true)
			proxy.ServeHTTP(w, r)
		}))
		server.Config.ErrorLog = log.New(io.Discard, "", 0)
		if server.TLS, err = credentials.Mutual(); err != nil {
			t.Fatal(err)
		}
		server.TLS.ClientAuth, server.TLS.VerifyConnection = tls.NoClientCert, nil
		server.StartTLS()
		t.Cleanup(server.Close)
		contains(t, c.python(`
import os, sys
from branchyard.cluster import *
token = open(os.environ["BRANCHYARD_DIR"] + "/admin.token").read().strip()
try:
    print(Cluster([sys.argv[1]], token).start("true").wait().outcome)
except ClusterError as error:
    print(error)`, server.URL), want)
		if reached.Load() != (want == "committed") {
			t.Errorf("%s: whether the token was sent is %v", want, reached.Load())
		}
	}
}
