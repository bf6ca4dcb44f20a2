package e2e

import (
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
)

// withPoller returns a cluster whose one worker is nearly filled by a run that polls for a message.
func withPoller(t *testing.T) *cluster {
	needCgroups(t)
	needTrueSizes(t)
	c := up(t, oneOfEach...)
	c.confineWorker(1000)
	const poll = "until branchyard message receive jobs --wait 1ms; do sleep 0.5; done"
	c.ok("run", "--detach", "--id", "poller", "--", "sh", "-ec", "head -c 640M /dev/zero >/dev/shm/held; sleep 2; echo held; "+poll)
	eventually(t, "the poller holds its memory", func() bool { return strings.Contains(c.try("logs", "poller").stdout, "held") })
	return c
}

func TestAPollerThatFillsAWorkerKeepsOutOnlyLargeRuns(t *testing.T) {
	const hog = "dd if=/dev/zero of=/dev/null count=1 bs=400M"
	for name, large := range map[string]string{
		"its agent is large":                  hog + "; echo $? >code",
		"it submits after losing its process": hog + "; echo $? >code; branchyard submit",
		"its check is large":                  "echo 0 >code; echo >checked",
	} {
		t.Run(name, func(t *testing.T) {
			c := withPoller(t)
			c.ok("tenant", "set", "default", "--required-check", "test ! -e checked || test $BRANCHYARD_RUN != large || "+hog)
			c.ok("run", "--detach", "--id", "large", "--", "sh", "-c", large)
			eventually(t, "the large run has been put back", func() bool {
				logs := c.try("logs", "large")
				return strings.Contains(logs.stdout+logs.stderr, "starts again when there is room")
			})
			c.ok("run", "--detach", "--id", "sender", "--", "branchyard", "message", "send", "jobs", "go")
			for _, id := range []string{"sender", "poller", "large"} {
				eventually(t, id+" has ended", func() bool { return !c.isLive(id) })
				c.ok("receipt", "--wait", id)
				ended(t, c.receipt(id), api.Committed, "")
			}
			if code, receipt := c.try("cat", "code").stdout, c.receipt("large"); code != "0\n" || receipt.Interruptions != 1 {
				t.Errorf("it wrote %q: %v", code, receipt)
			}
		})
	}
}
