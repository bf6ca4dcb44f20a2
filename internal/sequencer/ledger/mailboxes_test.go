package ledger

import (
	"strings"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestANewTenantShadowsWhoeverSentAfterTheScan(t *testing.T) {
	c := newCluster(t, Options{})
	send := func(id, name string) {
		sent := &pb.Mutation{Op: pb.Mutation_SEND, Key: api.DefaultTenant + "/" + name}
		c.start(id).submitAll(&pb.Submit{Commit: &pb.Commit{Mutations: []*pb.Mutation{sent}}, OwnMailboxes: []string{name}}).commits()
	}
	create := func(name string, scanned uint64) *answer {
		return c.configure(&pb.Configure{SetTenant: &api.Tenant{Name: name}, MailboxesScanned: &scanned})
	}
	shadows := func(name string) string { return strings.Join(c.leader.state.tenants[name].ShadowedFor, " ") }
	send("before", "early")
	create("early", 0).ok()
	create("late", 0).ok()
	same(t, shadows("early"), api.DefaultTenant)
	same(t, shadows("late"), "")
	send("after", "late")
	c.failOver()
	same(t, shadows("late"), api.DefaultTenant)
	create("unknown", 1).is(pb.Response_CONFLICT)
	create("unknown", 2).ok()
}
