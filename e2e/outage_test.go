package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/keys"
)

// A shardOutage is the loss of all three stores of one shard.
type shardOutage struct {
	stores []string
	left   []int // how many replicas each shard keeps
}

// planOutage spares a majority of some shard, and a replica each of the root directory and of the history.
func (c *cluster) planOutage() shardOutage {
	shards := decode[placedStatus](c.t, c.ok("status", "--json")).Shards
	for _, victim := range shards {
		o := shardOutage{left: make([]int, len(shards))}
		for _, replica := range victim.Replicas {
			o.stores = append(o.stores, replica.Node)
		}
		for i, shard := range shards {
			for _, replica := range shard.Replicas {
				if !slices.Contains(o.stores, replica.Node) {
					o.left[i]++
				}
			}
		}
		if slices.Max(o.left) >= 2 && o.left[0] > 0 && o.left[keys.ShardOfName("", len(shards))] > 0 {
			return o
		}
	}
	c.t.Fatalf("no shard can be lost by itself: %v", shards)
	return shardOutage{}
}

func (o shardOutage) spared(prefix string) string { return o.nameWith(prefix, slices.Max(o.left)) }
func (o shardOutage) lost(prefix string) string   { return o.nameWith(prefix, 0) }

func (o shardOutage) nameWith(prefix string, replicas int) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint(prefix, i); o.left[keys.ShardOfName(name, len(o.left))] == replicas {
			return name
		}
	}
}

func TestRunsThatWaitForALostShardLeaveTheSandboxToOthers(t *testing.T) {
	c := up(t, "--sequencers", "1", "--stores", "5", "--gateways", "1", "--workers", "1", "--slots", "1")
	outage, at := c.planOutage(), c.goClient(c.withRole("gateway")...)
	far, near := outage.lost("far"), outage.spared("near")
	c.put(far+"/in", "kept\n", far+"/out", "", near+"/in", "")
	start := func(name, script string) string {
		id := outage.spared(name)
		_, err := at.Start(t.Context(), &api.RunSpec{Id: id, Command: []string{"sh", "-ec", script}})
		c.must(err)
		return id
	}
	signal := outage.spared("default/signal")
	writer := start("writer", "seq 9999 >"+far+"/out; echo written; branchyard message receive --wait 5m "+signal)
	c.awaitOutput(writer, "written")

	for _, store := range outage.stores {
		c.ok("node", "stop", "--kill", store)
	}
	send := &api.Effect{Kind: api.Effect_KIND_MESSAGE_SEND, Key: signal}
	_, err := at.Run(t.Context(), &api.RunSpec{Id: outage.spared("send"), Effects: []*api.Effect{send}})
	c.must(err)
	reader := start("reader", "echo reading; cat "+far+"/in")
	c.awaitOutput(reader, "reading")
	if receipt := c.receipt(start("other", "seq 9999 >"+near+"/out")); receipt.Outcome != api.Committed {
		t.Fatalf("the run that needs no lost shard ended as %v", receipt)
	}

	for _, store := range outage.stores {
		c.ok("node", "start", store)
	}
	for id, want := range map[string]string{writer: "committed 1 0 0\n", reader: "committed 2 1 0\n"} {
		r := c.receipt(id)
		if got := fmt.Sprintln(r.Outcome, r.Attempts, r.Interruptions, r.ConflictAborts); got != want {
			t.Errorf("%s has the outcome, attempts, interruptions and aborts %q, want %q", id, got, want)
		}
	}
	c.awaitOutput(reader, "kept")
	c.ok("verify")
}
