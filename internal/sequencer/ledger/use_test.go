package ledger

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestHeartbeatsCarryOnlyTheCPUThatChanged(t *testing.T) {
	c := newCluster(t, Options{})
	now, leader := c.now, NewLeader(c.follower, c.now, Options{})
	beat := func(whole bool, use ...*pb.TenantUse) (response *pb.Response) {
		now = now.Add(time.Second)
		node := &pb.Node{Name: "w", Role: roleWorker, Incarnation: 1, Release: upgrade.This}
		leader.Handle(now, &pb.Request{Call: &pb.Request_Heartbeat{Heartbeat: &pb.Heartbeat{Node: node, WholeUse: whole, Use: use}}}, func(r *pb.Response) { response = r })
		c.index++
		_, replies := leader.Flush(c.index)
		replies[0].To(replies[0].Response)
		return response
	}
	if first := beat(false); first.KnowsUse || len(first.Use) > 0 || first.Config.OmittedWorkers == 0 {
		t.Fatalf("a new leader of idle tenants answers %v", first)
	}
	beat(true, &pb.TenantUse{Tenant: api.DefaultTenant, CpuUs: 100})
	beat(false)
	beat(false, &pb.TenantUse{Tenant: api.DefaultTenant, CpuUs: 130})
	beat(false, &pb.TenantUse{Tenant: api.DefaultTenant, CpuUs: 130})
	if last := beat(false); !last.KnowsUse || leader.nodes.recentUse()[0].CpuUs != 130 {
		t.Errorf("after totals of 100 and 130, it answers %v", last)
	}
}
