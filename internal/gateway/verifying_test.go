package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/tasks"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/leaderclient"
	"github.com/branchyard/branchyard/internal/cluster/node"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A muteStore keeps its callers waiting until they give up.
type muteStore struct{}

func (muteStore) Go(any, func(any, error)) {}
func (muteStore) Silent() bool             { return false }

func gatewayOfAMuteStore() *gateway {
	config := &pb.Config{
		Nodes:  []*pb.Node{{Name: "store", Address: "store", Role: identity.Store}},
		Shards: []*pb.Shard{{Replicas: []string{"store"}}},
	}
	dial := func(string) storeclient.SimulatedStore { return muteStore{} }
	stores := storeclient.NewSimulated(tasks.Runtime{}, dial, func() *pb.Config { return config }, 1<<20)
	return &gateway{node: &node.Node{}, link: &leaderclient.Link{}, stores: stores, pins: pins{held: map[uint64]*pin{}}}
}

// The ledger's tests show that the leader retains what a heartbeat names.
func TestAVerifyHoldsItsVersionsAndItsLastForTenSecondsMore(t *testing.T) {
	const horizon, proved, head, length = 10, 15, 20, 3 * time.Second
	for name, test := range map[string]struct {
		first  uint64
		verify func(*gateway, context.Context) (*api.VerifyReport, error)
	}{
		"all": {horizon, func(g *gateway, ctx context.Context) (*api.VerifyReport, error) { return g.Verify(ctx, nil) }},
		"since": {proved, func(g *gateway, ctx context.Context) (*api.VerifyReport, error) {
			return g.VerifySince(ctx, &api.VerifySinceRequest{Version: proved})
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			g, who := gatewayOfAMuteStore(), callerOfRelease(upgrade.This)
			who.position = &pb.Response{Head: head, Horizon: horizon}
			ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), callerKey{}, who), length)
			defer cancel()
			go func() { _, _ = test.verify(g, ctx) }() // it ends with ctx
			began := time.Now()
			for _, step := range []struct {
				at   time.Duration
				want uint64 // or 0 for none
			}{{0, test.first}, {length - 1, test.first}, {length + 1, head}, {length + 10*time.Second, head}, {length + 11*time.Second, 0}} {
				time.Sleep(step.at - time.Since(began))
				synctest.Wait()
				if beat := (&pb.Heartbeat{PinnedVersion: g.pins.oldest()}); beat.GetPinnedVersion() != step.want {
					t.Errorf("%s: after %v a heartbeat pins %d, want %d", name, step.at, beat.GetPinnedVersion(), step.want)
				}
			}
		})
	}
}

func TestAVerifyFailsOnALogThatWentBack(t *testing.T) {
	g, who := gatewayOfAMuteStore(), callerOfRelease(upgrade.This)
	who.position = &pb.Response{Head: 1, Error: "a store has entries that this log lacks"}
	ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), callerKey{}, who), 10*time.Second)
	defer cancel()
	all, _ := g.Verify(ctx, nil)
	since, _ := g.VerifySince(ctx, &api.VerifySinceRequest{Version: 1})
	for _, report := range []*api.VerifyReport{all, since} {
		if report.GetOk() || report.GetProblem() != who.position.Error {
			t.Errorf("the report is %v", report)
		}
	}
}
