package e2e

import (
	"fmt"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
)

func TestKillReachesARunOnItsWayToTheDurableQueue(t *testing.T) {
	c := up(t, "--workers", "1", "--gateways", "1", "--slots", "1")
	ctx, cluster := t.Context(), c.client(func(*client.Options) {})
	t.Cleanup(func() { c.try("kill", "--tenant", api.DefaultTenant) })
	succeeds(cluster.Start(ctx, &api.RunSpec{Id: "holder", Command: []string{"sleep", "600"}}))(t)
	pipeline := succeeds(cluster.NewPipeline(ctx))(t)
	defer pipeline.Close()
	results := map[string]chan *api.RunResult{}
	// send returns once the gateway has read the requests, since it has refused one that came behind them.
	send := func(count int) (last string) {
		for range count {
			done := make(chan *api.RunResult, 1)
			last = fmt.Sprint("run-", len(results))
			results[last] = done
			pipeline.Go(&api.RunSpec{Id: last, Command: []string{"touch", last}}, func(result *api.RunResult, _ error) { done <- result })
		}
		if _, err := pipeline.Run(&api.RunSpec{Id: "no such id", Tenant: "nobody"}); err == nil {
			t.Fatal("a tenant that does not exist had a run")
		}
		return last
	}
	wasKilled := func(id string) {
		t.Helper()
		if receipt := (<-results[id]).GetReceipt(); receipt.GetOutcome() != api.Killed { // in the queue, it is cancelled
			t.Fatalf("%s ended with %v", id, receipt)
		}
		results[id] = nil
	}
	for range 3 {
		id := send(200)
		ended(t, succeeds(cluster.Kill(ctx, id))(t), api.Killed, api.ReasonKill)
		wasKilled(id)
	}
	send(200)
	c.ok("kill", "--tenant", api.DefaultTenant)
	for id, pending := range results {
		if pending != nil {
			wasKilled(id)
		}
	}
	c.prints("", "ls")
}
