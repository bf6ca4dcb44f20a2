package e2e

import (
	"fmt"
	"regexp"
	"strings"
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
	c.ok("tenant", "set", "default", "--required-check", "ls /cache; test ! -e /cache/poison && sh -c \"$(cat extra)\" && make")
	// These come first, since a layer is dropped anyway while another is being passed on.
	ended(t, c.run("echo 'touch /cache/poison; false' >extra"), api.Aborted, api.ReasonCheckFailed)
	c.sh("echo 'touch /cache/poison' >extra", "--dry-run")
	slow := c.open()
	slow.exec("echo broken >b.src")
	c.sh("touch /cache/poison extra")
	eventually(t, "the check is warm", func() bool { return strings.Contains(c.sh("echo >>notes"), "out") })

	ended(t, slow.commit(1), api.Aborted, api.ReasonCheckFailed)
	for _, script := range []string{"echo broken >header", "rm a.src", "echo 'touch /cache/poison; false' >extra"} {
		ended(t, c.run(script), api.Aborted, api.ReasonCheckFailed)
	}
	c.sh("echo 'touch /cache/poison' >extra", "--dry-run")
	c.sh("echo more >notes")
}

func TestACheckRepeatsNoGoTestsVerdict(t *testing.T) {
	c := up(t, "--workers", "1")
	// A compiler is too slow to run from an empty cache here, so this shows only that the results are expired.
	c.ok("tenant", "set", "default", "--required-check", "mkdir -p $GOCACHE; cat $GOCACHE/testexpire.txt; true")
	c.sh("echo 1 >f")
	eventually(t, "a check finds the results expired", func() bool {
		return regexp.MustCompile(`^\d{19}\n$`).MatchString(c.sh("echo 2 >>f"))
	})
}

// Python's bytecode knows a source by its size and whole second, as this check does.
func TestACheckSharesNoSecondWithItsCacheAndHasNoFileInTheFuture(t *testing.T) {
	c := up(t, "--workers", "1")
	c.ok("tenant", "set", "default", "--required-check", `
		test "$(stat -c %Y f)" -le "$(date -d '+0.01 seconds' +%s)" || { echo f is in the future; exit 1; }
		test ! -e /cache/$(stat -c %Y f) || { echo the cache has this second; exit 1; }
		ls /cache | wc -l; touch /cache/$(stat -c %Y f)`)
	rewrites := 0
	eventually(t, "checks are warm", func() bool {
		rewrites++
		return c.sh(fmt.Sprintf("echo %05d >f", rewrites)) != "0\n" && rewrites > 5
	})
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
