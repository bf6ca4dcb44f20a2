package e2e

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
)

// Agents leave branches behind while the trunk starts again, twice. Merging those must bring their edits, and no deleted file.
func TestRandomBranchesMergeAfterTheTrunkStartsAgain(t *testing.T) {
	const rounds, versions = 2, 4200
	c := upSmall(t)
	c.deepClone()
	c.sh("mkdir old; touch old/0 old/1") // which the import lacks, so a merge from there would bring them back
	type agent struct {
		*rand.Rand
		id, merges string
	}
	var agents []*agent
	for _, seed := range sequenceSeeds(6) {
		agents = append(agents, &agent{Rand: rand.New(rand.NewPCG(seed, 0)), id: fmt.Sprint("seed-", seed)})
		c.ok("branch", "open", "--id", fmt.Sprint("seed-", seed))
	}
	act := func(a *agent, script string) string {
		return c.ok("branch", "exec", a.id, "--", "sh", "-ec", ": "+a.id+"; "+script)
	}
	for round := range rounds {
		for _, a := range agents {
			name, git := fmt.Sprint("side", round), []string{"git", "/usr/bin/git"}[a.IntN(2)]
			script := "git worktree add -b NAME /tmp/NAME; (cd /tmp/NAME; echo > NAME; git add NAME; git commit -m NAME); "
			if a.IntN(3) == 0 {
				script += "git log top; "
			}
			act(a, strings.ReplaceAll(script, "NAME", name)+fmt.Sprintf("git rm old/%d; git commit -m Remove", round))
			if merge := git + " merge --no-edit " + name + "; "; a.IntN(2) == 0 {
				a.merges += merge
			} else {
				a.merges = merge + a.merges
			}
		}
		c.sh(fmt.Sprintf("echo %d >> top", round))
		var flood errgroup.Group
		flood.SetLimit(64)
		library := c.library()
		for range versions {
			flood.Go(func() error {
				_, err := library.Run(t.Context(), effect(api.Effect_KIND_COUNTER_ADD, "n", ""))
				return err
			})
		}
		if err := flood.Wait(); err != nil {
			t.Fatal(err)
		}
		for _, a := range agents {
			if c.ok("branch", "refresh", a.id); a.IntN(2) == 0 {
				snapshot := strings.TrimSpace(c.ok("branch", "snapshot", a.id))
				c.ok("branch", "close", a.id)
				a.id += "-again"
				c.ok("branch", "open", "--id", a.id, "--from", snapshot)
			}
		}
	}
	for _, a := range agents {
		got := act(a, "{ "+a.merges+"/usr/bin/git log -p; git log -p top; } >/dev/null; ls -d old* side*[01] 2>/dev/null || true; tail -n2 top")
		if want := "side0\nside1\n0\n1\n"; got != want {
			t.Errorf("%s has\n%safter %s", a.id, got, a.merges)
		}
	}
}
