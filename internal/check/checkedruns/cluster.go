package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
)

// A cluster is a temporary one, which is driven through the command line.
type cluster struct {
	trial
	clone, dir string
	landed     []*api.Receipt
}

func (c *cluster) command(args ...string) (string, error) {
	env := []string{"BRANCHYARD_DIR=" + c.dir + "/cluster", "XDG_STATE_HOME=" + c.dir, "BRANCHYARD_ADDR=", "BRANCHYARD_TOKEN="}
	return shell("", env, `exec "$@"`, append([]string{c.program}, args...)...)
}

func (c *cluster) start() error {
	tenant := []string{"tenant", "set", "team", "--required-check", c.check}
	if c.batch > 1 {
		tenant = append(tenant, "--check-batch", fmt.Sprint(c.batch))
	}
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
	warmingUp := len(c.landed) == 0
	for i, next := range changes {
		all.Go(func() error {
			request := []string{"--json", "--tenant", "team", "--timeout", "1h", "--id", next.id, "-m", next.id, "--", "sh", "-ec", next.script}
			if warmingUp { // only detached runs go to every worker. The second request waits for the first
				if _, err := c.command(append([]string{"run", "--detach"}, request...)...); err != nil {
					return err
				}
			}
			text, failure := c.command(append([]string{"run"}, request...)...)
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
			detail: r.Detail, waited: waits[i], aborts: int(r.ConflictAborts), checks: int(r.Checks.GetBegun()),
			checksCPU: time.Duration(r.Split().ChecksCPUUs+r.Split().SetupCPUUs) * time.Microsecond,
		}
		if r.Outcome == api.Committed {
			c.landed = append(c.landed, r)
		}
	}
	return outcomes, nil
}

// history has each version that a receipt says was checked.
func (c *cluster) history() (string, []span, error) {
	exported := c.dir + "/exported"
	if _, err := c.command("export", "--git", exported); err != nil {
		return "", nil, err
	}
	log, err := shell(exported, nil, `git log --first-parent --reverse --format='%P %H' -n "$1"`, fmt.Sprint(len(c.landed)))
	slices.SortFunc(c.landed, func(x, y *api.Receipt) int { return cmp.Compare(x.Version, y.Version) })
	var checked []span
	trunk := ""
	for i, line := range slices.Collect(strings.Lines(log)) {
		ids := strings.Fields(line)
		if trunk = cmp.Or(trunk, ids[0]); c.landed[i].CheckedVersion <= c.landed[i].Version {
			checked, trunk = append(checked, span{trunk, ids[len(ids)-1]}), ""
		}
	}
	return exported, checked, err
}
