package lifecycle_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// refusing is every port of a run whose stores stage nothing, and whose agent prints too much for the log.
type refusing struct {
	lifecycle.Stores
	lifecycle.Machine
	workspace *branchtest.Workspace
	exitCode  int
	finish    *pb.Finish
	charged   time.Duration
	// Whether the run holds its slot, and whether it ever staged while it did.
	inSlot, stagedInSlot bool
}

func (r *refusing) Call(_ context.Context, request *pb.Request) (*pb.Response, error) {
	if request.GetAccept() != nil {
		return &pb.Response{Head: 1, Start: &pb.Start{Serial: 1, Attempt: 1}}, nil
	}
	if r.finish = request.GetFinish(); r.finish == nil {
		return nil, errors.New("a run that staged nothing asked to commit")
	}
	return &pb.Response{Status: pb.Response_ENDED, Receipt: r.finish.Receipt}, nil
}

func (r *refusing) Enter(context.Context, bool) (func(), error) {
	r.inSlot = true
	return func() { r.inSlot = false }, nil
}

func (r *refusing) Stage(context.Context, string, []storeclient.Upload) ([]*pb.StageProof, error) {
	r.stagedInSlot = r.stagedInSlot || r.inSlot
	return nil, errors.New("the stores refuse")
}

func (r *refusing) Run(_ context.Context, command *lifecycle.Command) (lifecycle.Exit, error) {
	_, err := io.WriteString(command.Stdout, strings.Repeat("output\n", 1000))
	return lifecycle.Exit{Code: r.exitCode}, err
}

func (r *refusing) Settings(context.Context, uint64) (*branch.Settings, error) {
	return r.workspace.Settings(), nil
}

func (r *refusing) At(_ string, version uint64) branch.Snapshot { return r.workspace.At(version) }
func (*refusing) Shards() int                                   { return 1 }
func (*refusing) Now() time.Time                                { return time.Unix(1, 0) }
func (*refusing) NewLock() sync.Locker                          { return new(sync.Mutex) }
func (*refusing) AfterFunc(time.Duration, func()) func() bool   { return func() bool { return true } }

func TestARunGetsItsReceiptEvenIfItsOutputIsRefused(t *testing.T) {
	for exitCode, outcome := range []string{api.Killed, api.Aborted} {
		ports := &refusing{workspace: branchtest.New(t, nil), exitCode: exitCode}
		host := &lifecycle.Host{Sequencer: ports, Stores: ports, Clock: ports, Charge: func(d time.Duration) { ports.charged += d }}
		run, err := lifecycle.New(t.Context(), 1, host, ports, &pb.Execute{Spec: &api.RunSpec{Id: "run", Command: []string{"agent"}}})
		if err != nil {
			t.Fatal(err)
		}
		receipt := run.Execute(1, func() {}).Receipt
		if receipt.GetOutcome() != outcome || !strings.Contains(receipt.Detail, "could not be stored") || ports.finish.Output != nil {
			t.Errorf("after exit code %d the run ended with %v", exitCode, ports.finish)
		}
		if ports.inSlot || exitCode == 0 && !ports.stagedInSlot {
			t.Error("a run must hold its slot while it stages a commit, and not after its end")
		}
		if ports.charged == 0 {
			t.Error("hashing its output cost nothing")
		}
	}
}

// outdated has a run wait long for its slot, and then reach a leader that does not know that it was deposed.
type outdated struct {
	refusing
	waited time.Duration
}

func (o *outdated) Call(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	if request.GetCheck() != nil {
		return &pb.Response{Head: request.GetCheck().Since - 1}, nil
	}
	return o.refusing.Call(ctx, request)
}

func (o *outdated) Enter(context.Context, bool) (func(), error) {
	o.waited += time.Second
	return func() {}, nil
}

func (o *outdated) Now() time.Time { return o.refusing.Now().Add(o.waited) }

func TestARunThatWaitedForASlotNeverForksBeforeItsAcceptance(t *testing.T) {
	ports := &outdated{refusing: refusing{workspace: branchtest.New(t, map[string]string{"a": ""}), exitCode: 1}}
	host := &lifecycle.Host{Sequencer: ports, Stores: ports, Clock: ports, Charge: func(time.Duration) {}}
	run, err := lifecycle.New(t.Context(), 1, host, ports, &pb.Execute{Spec: &api.RunSpec{Id: "run", Command: []string{"agent"}}})
	if err != nil {
		t.Fatal(err)
	}
	if receipt := run.Execute(1, func() {}).Receipt; receipt.GetFork() != 1 {
		t.Errorf("a run that was accepted at version 1 ended with %v", receipt)
	}
}

// replaced has a run find that it has ended, with a stored receipt that may be of its restart on another worker.
type replaced struct {
	refusing
	serial uint64
}

func (r *replaced) Call(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	if request.GetAccept() != nil {
		return r.refusing.Call(ctx, request)
	}
	return &pb.Response{Status: pb.Response_ENDED}, nil
}

func (r *replaced) Receipt(context.Context, string, string, uint64) (*pb.End, uint64, error) {
	return &pb.End{Serial: r.serial, Receipt: &api.Receipt{Outcome: api.Committed}}, 0, nil
}

func TestALostWorkerNeverGivesItsOutputWithTheRestartsReceipt(t *testing.T) {
	for serial, status := range map[uint64]pb.Response_Status{1: pb.Response_ENDED, 2: pb.Response_FENCED} {
		ports := &replaced{refusing{workspace: branchtest.New(t, nil)}, serial}
		host := &lifecycle.Host{Sequencer: ports, Stores: ports, Clock: ports, InlineBytes: 1 << 20}
		run, err := lifecycle.New(t.Context(), 1, host, ports, &pb.Execute{Spec: &api.RunSpec{Id: "run", Command: []string{"agent"}}})
		if err != nil {
			t.Fatal(err)
		}
		if executed := run.Execute(1, func() {}); executed.Status != status {
			t.Errorf("the receipt is of serial %d, and serial 1 answered %v with %d frames", serial, executed.Status, len(executed.Output.GetFrames()))
		}
	}
}
