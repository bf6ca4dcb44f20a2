package lifecycle_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/branch/branchtest"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/memorypool"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/script"
)

// crowded is every port of a run on a full worker. It needs the time of package synctest.
type crowded struct {
	refusing
	lifecycle.Invalidations
	reserving bool
	slotWait  time.Duration
	memory    *memorypool.Pool
	agent     func(lifecycle.Socket)

	falseAlarm, committed atomic.Bool
	reports, polls        atomic.Int64
}

func (c *crowded) Call(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	switch {
	case request.GetAccept() != nil:
		return &pb.Response{Head: 1, Start: &pb.Start{Serial: 1, Attempt: 1, Reserving: c.reserving}}, nil
	case request.GetCheck() == nil:
		return c.refusing.Call(ctx, request)
	case request.GetCheck().LacksSandbox:
		c.reports.Add(1)
	default:
		c.polls.Add(1)
	}
	if c.committed.Load() {
		return &pb.Response{Head: 2}, nil
	}
	return &pb.Response{Head: 1}, nil
}

func (c *crowded) Enter(context.Context, bool) (func(), error) {
	time.Sleep(c.slotWait)
	return func() {}, nil
}

func (c *crowded) Run(_ context.Context, command *lifecycle.Command) (lifecycle.Exit, error) {
	if c.agent != nil {
		c.agent(command.Socket)
	}
	return lifecycle.Exit{Code: 1}, nil
}

func (c *crowded) Subscribe(_, _ uint64, _ []keys.Key, invalidated func()) bool {
	if c.falseAlarm.Swap(false) {
		time.AfterFunc(time.Millisecond, invalidated)
	}
	return true
}

func (*crowded) Cancel(uint64)                                   {}
func (*crowded) Now() time.Time                                  { return time.Now() }
func (*crowded) AfterFunc(d time.Duration, f func()) func() bool { return time.AfterFunc(d, f).Stop }
func (*crowded) ScriptClock(ctx context.Context) script.Clock    { return script.RealClock{Context: ctx} }

func (c *crowded) execute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c.workspace = branchtest.New(t, map[string]string{"large": strings.Repeat("x", 2<<20)})
		host := &lifecycle.Host{Sequencer: c, Stores: c, Clock: c, Invalidations: c, Memory: c.memory, Charge: func(time.Duration) {}}
		run, err := lifecycle.New(t.Context(), 1, host, c, &pb.Execute{Spec: &api.RunSpec{Id: "run", Command: []string{"agent"}, TimeoutMs: 20_000}})
		if err != nil {
			t.Fatal(err)
		}
		if receipt := run.Execute(1, func() {}).Receipt; receipt.GetReason() != api.ReasonExit {
			t.Fatalf("the run ended with %v", receipt)
		}
	})
}

func TestOnlyAHolderReportsOftenThatItLacksASandbox(t *testing.T) {
	for reserving, want := range map[bool]int64{false: 1, true: 18} {
		ports := &crowded{reserving: reserving, slotWait: 6*time.Minute + time.Second}
		if ports.execute(t); ports.reports.Load() != want {
			t.Errorf("reserving %v: %d reports in six minutes, want %d", reserving, ports.reports.Load(), want)
		}
	}
}

func TestAFalseInvalidationCostsOnePoll(t *testing.T) {
	ports := &crowded{}
	ports.agent = func(lifecycle.Socket) {
		other := ports.workspace.Branch(branch.Options{})
		if err := other.WriteFile("other", nil); err != nil {
			t.Error(err)
		}
		ports.workspace.Commit(other)
		ports.committed.Store(true)
		ports.falseAlarm.Store(true)
		time.Sleep(14 * time.Second)
	}
	if ports.execute(t); ports.polls.Load() != 1 {
		t.Errorf("the attempt polled %d times", ports.polls.Load())
	}
}

func TestARunWaitsOutAShortageOfMemoryButNotForever(t *testing.T) {
	const size = 8 << 20
	for shortage, want := range map[time.Duration]error{25 * time.Second: nil, time.Hour: syscall.ENOMEM} {
		ports := &crowded{memory: memorypool.NewPool(size)}
		ports.agent = func(socket lifecycle.Socket) {
			share := ports.memory.For("")
			if err := share.Take(size); err != nil {
				t.Error(err)
			}
			defer time.AfterFunc(shortage, func() { share.Give(size) }).Stop()
			if _, err := socket.ReadFile("large"); !errors.Is(err, want) {
				t.Errorf("in a shortage of %v, a read gave %v", shortage, err)
			}
		}
		ports.execute(t)
	}
}
