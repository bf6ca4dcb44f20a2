package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
)

// A cluster is a temporary one, which is driven through the command line.
type cluster struct {
	trial
	clone, dir string
	landed     int
}

func (c *cluster) command(args ...string) (string, error) {
	env := []string{"BRANCHYARD_DIR=" + c.dir + "/cluster", "XDG_STATE_HOME=" + c.dir, "BRANCHYARD_ADDR=", "BRANCHYARD_TOKEN="}
	return shell("", env, `exec "$@"`, append([]string{c.program}, args...)...)
}

func (c *cluster) start() error {
	tenant := []string{"tenant", "set", "team", "--required-check", c.check}
	if c.setup != "" {
		tenant = append(tenant, "--check-setup", c.setup)
	}
	for _, args := range [][]string{{"up", "--workers", fmt.Sprint(c.workers)}, {"import", c.clone}, tenant} {
		if _, err := c.command(args...); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) stop() { _, _ = c.command("down") } // its folder is deleted next

func (c *cluster) land(changes []change) (map[string]outcome, error) {
	start, receipts, waits := time.Now(), make([]api.Receipt, len(changes)), make([]time.Duration, len(changes))
	var all errgroup.Group
	for i, next := range changes {
		all.Go(func() error {
			text, failure := c.command("run", "--json", "--tenant", "team", "--timeout", "1h", "--id", next.id, "-m", next.id, "--", "sh", "-ec", next.script)
			waits[i] = time.Since(start)
			if err := json.Unmarshal([]byte(text), &receipts[i]); err != nil {
				return errors.Join(failure, err)
			}
			return nil
		})
	}
	if err := all.Wait(); err != nil {
		return nil, err
	}
	outcomes := map[string]outcome{}
	for i := range receipts {
		r := &receipts[i]
		outcomes[changes[i].id] = outcome{
			landed: r.Outcome == api.Committed, failedCheck: r.Reason == api.ReasonCheckFailed,
			detail: r.Detail, waited: waits[i], aborts: int(r.ConflictAborts),
		}
		if r.Outcome == api.Committed {
			c.landed++
		}
	}
	return outcomes, nil
}

// history has each run's commit, since each was checked.
func (c *cluster) history() (string, []span, error) {
	exported := c.dir + "/exported"
	if _, err := c.command("export", "--git", exported); err != nil {
		return "", nil, err
	}
	log, err := shell(exported, nil, `git log --first-parent --reverse --format='%P %H' -n "$1"`, fmt.Sprint(c.landed))
	var checked []span
	for line := range strings.Lines(log) {
		ids := strings.Fields(line)
		checked = append(checked, span{ids[0], ids[len(ids)-1]})
	}
	return exported, checked, err
}
