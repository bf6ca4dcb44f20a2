package lifecycle_test

import (
	"context"
	"iter"
	"testing"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/workspace/memorypool"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

// A toyCluster is every port of some runs that come one after another. Their programs are functions.
type toyCluster struct {
	refusing
	t        *testing.T
	programs map[string]func(*lifecycle.Command) (exitCode int, err error)
	live     map[string]*pb.Start
	ends     map[string]*pb.End
	memory   *memorypool.Pool
	// moved has the number of each run's last move. arrive is the program of a branch that is on its way.
	moved  map[string]uint32
	arrive func(*lifecycle.Command) (exitCode int, err error)
	// beforeSubmit, if set, is called once, while the next commit waits.
	beforeSubmit func()
}

const toyMemory = 1 << 30

func newToyCluster(t *testing.T, files map[string]string) *toyCluster {
	c := &toyCluster{t: t, live: map[string]*pb.Start{}, ends: map[string]*pb.End{}, moved: map[string]uint32{}}
	c.memory = memorypool.NewPool(toyMemory)
	c.workspace = branchtest.New(t, files)
	c.workspace.Configure(&pb.Config{Tenants: []*api.Tenant{{Name: api.DefaultTenant, AllowApply: true}}})
	return c
}

func (c *toyCluster) execute(spec *api.RunSpec) *api.Receipt {
	c.t.Helper()
	spec.Tenant = api.DefaultTenant
	c.carry(&pb.Execute{Spec: spec}, nil)
	return c.ends[spec.Id].GetReceipt()
}

// carry is a worker that is given a run.
func (c *toyCluster) carry(request *pb.Execute, parcel *lifecycle.Parcel) {
	host := &lifecycle.Host{Sequencer: c, Stores: c, Clock: c, InlineBytes: 1 << 20, Memory: c.memory, Parcel: parcel}
	run, err := lifecycle.New(c.t.Context(), 1, host, c, request)
	if err != nil {
		c.t.Error(err)
		return
	}
	run.Execute(uint64(len(c.live)), func() {})
}

func (c *toyCluster) Run(_ context.Context, command *lifecycle.Command) (lifecycle.Exit, error) {
	program := c.programs[command.Argv[0]]
	if command.Open != nil && command.Open.Arriving() {
		program = c.arrive
	}
	code, err := program(command)
	return lifecycle.Exit{Code: code}, err
}

func (*toyCluster) ScriptClock(context.Context) script.Clock { return instant{} }

type instant struct{ script.Clock }

func (instant) Sleep(time.Duration) error { return nil }

func (c *toyCluster) Call(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	id := request.Attempt.GetRun()
	response, start := &pb.Response{Head: c.workspace.Head()}, c.live[id]
	end := &pb.End{Serial: start.GetSerial(), ChargedBytes: 1}
	if waiting := c.beforeSubmit; waiting != nil && request.GetSubmit() != nil {
		c.beforeSubmit = nil
		if waiting(); ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	if request.Attempt.GetMove() != c.moved[id] {
		return &pb.Response{Status: pb.Response_FENCED}, nil
	}
	switch call := request.Call.(type) {
	case *pb.Request_Accept:
		if move := call.Accept.Move; move != nil {
			response.Start, c.moved[call.Accept.Run] = c.live[call.Accept.Run], move.Number
			break
		}
		response.Start = &pb.Start{Serial: uint64(len(c.live) + 1), Attempt: 1}
		c.live[call.Accept.Run] = response.Start
	case *pb.Request_Retry:
		response.Start = &pb.Start{Serial: start.Serial, Attempt: start.Attempt + 1}
		c.live[id] = response.Start
	case *pb.Request_Check:
		response.Start = start
		_, response.Stale, _ = c.workspace.Check(ctx, call.Check.Since, call.Check.Keys)
	case *pb.Request_Submit:
		if response.Stale = c.workspace.Submit(call.Submit.Commit); response.Stale != nil {
			response.Status = pb.Response_CONFLICT
			break
		}
		end.Receipt = call.Submit.Receipt
		end.Receipt.Outcome = api.Committed
	case *pb.Request_Finish:
		c.finish = call.Finish
		end.Receipt, end.KeptChanges = call.Finish.Receipt, call.Finish.KeptChanges
		end.Receipt.ChangesKept = end.KeptChanges != nil
	}
	if end.Receipt != nil {
		end.Receipt.Id, end.Receipt.Tenant, c.ends[id] = id, request.Tenant, end
		response.Status, response.Receipt = pb.Response_ENDED, end.Receipt
	}
	return response, nil
}

func (c *toyCluster) Receipt(_ context.Context, _, run string, _ uint64) (*pb.End, uint64, error) {
	return c.ends[run], 0, nil
}

func (*toyCluster) RunBody(_ context.Context, _, _ string, body *pb.Body) ([]byte, error) {
	return body.Inline, nil
}

func (*toyCluster) Commits(context.Context, string, uint64, uint64) iter.Seq2[*pb.End, error] {
	return func(func(*pb.End, error) bool) {}
}
