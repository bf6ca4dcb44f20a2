package e2e

import (
	"fmt"
	"testing"

	"github.com/branchyard/branchyard/api"
)

// The Makefile names no header, and cannot notice that a source is gone.
const cachingMakefile = `/cache/out: $(wildcard *.src)
	cat $^ header >/tmp/all; grep -q needed /tmp/all && ! grep -q broken /tmp/all && cp /tmp/all $@
`

func TestNoCacheChangesAChecksVerdict(t *testing.T) {
	c := up(t, "--workers", "1")
	c.put("Makefile", cachingMakefile, "a.src", "needed\n", "b.src", "b\n", "header", "h\n")
	c.ok("tenant", "set", "default", "--required-check", `test -z "$(ls -A /cache)" && sh -c "$(cat extra)" && make`)
	ended(t, c.run("echo 'touch /cache/poison; false' >extra"), api.Aborted, api.ReasonCheckFailed)
	c.sh("echo 'touch /cache/poison' >extra", "--dry-run")
	slow := c.open()
	slow.exec("echo broken >b.src")
	c.sh("touch /cache/poison extra")
	c.sh("echo >>notes")

	slow.failsACheck()
	ended(t, slow.commit(1, "--mend"), api.Aborted, api.ReasonCheckFailed)
	for _, script := range []string{"echo broken >header", "rm a.src", "echo 'touch /cache/poison; false' >extra"} {
		ended(t, c.run(script), api.Aborted, api.ReasonCheckFailed)
	}
	c.sh("echo 'touch /cache/poison' >extra", "--dry-run")
	c.sh("echo more >notes")
}

func TestACheckHasNoFileInTheFuture(t *testing.T) {
	c := up(t, "--workers", "1")
	c.ok("tenant", "set", "default", "--required-check", `test "$(stat -c %Y f)" -le "$(date -d '+0.01 seconds' +%s)"`)
	for rewrite := range 6 {
		c.sh(fmt.Sprintf("echo %05d >f", rewrite))
	}
}

func TestTheCacheHasItsTenantsSize(t *testing.T) {
	c := up(t, "--workers", "1")
	c.ok("tenant", "set", "default", "--cache", "1MiB")
	live := c.open()
	live.exec("mkdir -p /cache/go-build/00; echo warm >/cache/go-build/00/a; head -c 2000000 /dev/zero >/cache/large")
	eventually(t, "the cache is trimmed", func() bool { return c.sh("ls /cache") == "go-build\n" })
	c.prints("warm\n", "run", "--", "cat", "/cache/go-build/00/a")
	live.exec("test -s /cache/large")
}
