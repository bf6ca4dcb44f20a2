package lifecycle_test

import (
	"context"
	"iter"
	"testing"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A toyCluster is every port of some runs that come one after another. Their programs are functions.
type toyCluster struct {
	refusing
	t        *testing.T
	programs map[string]func(*lifecycle.Command) (exitCode int, err error)
	live     map[string]*pb.Start
	ends     map[string]*pb.End
}

func newToyCluster(t *testing.T, files map[string]string) *toyCluster {
	c := &toyCluster{t: t, live: map[string]*pb.Start{}, ends: map[string]*pb.End{}}
	c.workspace = branchtest.New(t, files)
	c.workspace.Configure(&pb.Config{Tenants: []*api.Tenant{{Name: api.DefaultTenant, AllowApply: true}}})
	return c
}

func (c *toyCluster) execute(spec *api.RunSpec) *api.Receipt {
	c.t.Helper()
	spec.Tenant = api.DefaultTenant
	host := &lifecycle.Host{Sequencer: c, Stores: c, Clock: c, InlineBytes: 1 << 20}
	run, err := lifecycle.New(c.t.Context(), 1, host, c, &pb.Execute{Spec: spec})
	if err != nil {
		c.t.Fatal(err)
	}
	return run.Execute(uint64(len(c.live)), func() {}).Receipt
}

func (c *toyCluster) Run(_ context.Context, command *lifecycle.Command) (lifecycle.Exit, error) {
	code, err := c.programs[command.Argv[0]](command)
	return lifecycle.Exit{Code: code}, err
}

func (c *toyCluster) Call(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	id := request.Attempt.GetRun()
	response, start := &pb.Response{Head: c.workspace.Head()}, c.live[id]
	end := &pb.End{Serial: start.GetSerial(), ChargedBytes: 1}
	switch call := request.Call.(type) {
	case *pb.Request_Accept:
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
