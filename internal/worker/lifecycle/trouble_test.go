package lifecycle_test

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// newCheckedCluster has a tenant whose check is the program "check", and an "agent" that writes a file.
func newCheckedCluster(t *testing.T, check func(*lifecycle.Command) (int, error)) *toyCluster {
	c := newToyCluster(t, nil)
	c.workspace.Configure(&pb.Config{Tenants: []*api.Tenant{{Name: api.DefaultTenant, RequiredCheck: []string{"check"}}}})
	c.programs = map[string]func(*lifecycle.Command) (int, error){
		"agent": func(command *lifecycle.Command) (int, error) {
			return 0, command.Socket.WriteFile("work", []byte("done"))
		},
		"check": check,
	}
	return c
}

func TestFinishedWorkOutlivesTroubleInItsCheck(t *testing.T) {
	for reason, trouble := range map[string]error{
		api.ReasonScratchLimit: fmt.Errorf("mkdir: %w", syscall.ENOSPC),
		api.ReasonCannotStart:  lifecycle.ErrCannotStart,
		api.ReasonWorkerLost:   errors.New("the sandbox broke"),
	} {
		c := newCheckedCluster(t, func(*lifecycle.Command) (int, error) { return 0, trouble })
		if receipt := c.execute(&api.RunSpec{Id: "run", Command: []string{"agent"}}); receipt.GetReason() != reason || !receipt.ChangesKept {
			t.Errorf("after %q, the run ended %v", trouble, receipt)
		}
	}
}

// endlessTrain never gives a turn, and its worker's last call comes while a run waits.
type endlessTrain struct {
	*toyCluster
	callLast func()
}

func (e endlessTrain) Call(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	switch turn := request.GetCheck().GetTurn(); {
	case turn == nil:
		return e.toyCluster.Call(ctx, request)
	case turn.Step == pb.Turn_WAITS:
		e.callLast()
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &pb.Response{NotYourTurn: true}, nil
}

func TestAWaiterThatCannotStartAgainKeepsItsWorkBeforeItsWorkerIsKilled(t *testing.T) {
	c := newCheckedCluster(t, nil)
	lastCall, callLast := context.WithCancel(t.Context())
	host := &lifecycle.Host{Sequencer: endlessTrain{c, callLast}, Stores: c, Clock: c, InlineBytes: 1 << 20, LastCall: lastCall}
	spec := &api.RunSpec{Id: "run", Tenant: api.DefaultTenant, Command: []string{"agent"}, MaxAttempts: 1}
	run, err := lifecycle.New(t.Context(), 1, host, c, &pb.Execute{Spec: spec})
	if err != nil {
		t.Fatal(err)
	}
	if receipt := run.Execute(1, func() {}).Receipt; receipt.GetOutcome() != api.Killed || !receipt.ChangesKept {
		t.Errorf("the run ended %v", receipt)
	}
}

func TestAFailureUnderOlderSettingsIsNoVerdict(t *testing.T) {
	c := newCheckedCluster(t, nil)
	c.programs["check"] = func(*lifecycle.Command) (int, error) {
		c.workspace.Configure(&pb.Config{Tenants: []*api.Tenant{{Name: api.DefaultTenant, RequiredCheck: []string{"newer"}}}})
		return 1, nil
	}
	c.programs["newer"] = func(*lifecycle.Command) (int, error) { return 0, nil }
	if receipt := c.execute(&api.RunSpec{Id: "run", Command: []string{"agent"}}); receipt.GetOutcome() != api.Committed {
		t.Errorf("the run ended %v", receipt)
	}
}

func TestAFailedCheckIsNotReportedOnceAWriteHasBeenDropped(t *testing.T) {
	c := newCheckedCluster(t, nil)
	c.programs["check"] = func(*lifecycle.Command) (int, error) {
		rival := c.workspace.Branch(branch.Options{})
		err := rival.WriteFile("work", []byte("theirs"))
		c.workspace.Commit(rival)
		return 1, err
	}
	c.programs["mender"] = func(command *lifecycle.Command) (int, error) {
		_, _ = c.programs["agent"](command) // the delivery shows that it wrote
		failed, delivery, err := command.Socket.DeliverSubmitOrMend()
		if failed != nil || len(delivery.Stale) != 1 || !delivery.Stale[0].Dropped {
			t.Errorf("the agent heard of the failure %v, and of %v", failed, delivery)
		}
		return 1, err
	}
	c.execute(&api.RunSpec{Id: "run", Command: []string{"mender"}})
}
