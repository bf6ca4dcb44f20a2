package queue

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/cache"
	"github.com/branchyard/branchyard/internal/base/tasks"
	"github.com/branchyard/branchyard/internal/base/workpool"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

const (
	// retryDelay paces whatever is tried again after a failure.
	retryDelay = 250 * time.Millisecond
	// pollInterval is how often a gateway looks for changes, in case it was not told of one.
	pollInterval = 5 * time.Second
	// A gateway reads only a few files or campaigns of these sizes at once.
	largeFile, largeCampaign = 256 << 10, 10_000
)

// Cluster is the rest of the cluster, as one gateway sees it. An error is a Refused, a *connect.Error, or else passing.
type Cluster interface {
	Storage
	// Tenant returns a tenant's settings, and whether this gateway is the one to schedule its queue.
	Tenant(name string) (tenant *api.Tenant, schedules bool)
	// Window returns how many of a tenant's runs must wait at the workers to keep all of them busy.
	Window() int
	// Check says what is wrong with a run of a tenant, if anything.
	Check(tenant string, spec *api.RunSpec) error
	// Find returns those of some ids that are live or have a receipt, whoever owns them.
	Find(ctx context.Context, tenant string, ids []string) ([]Found, error)
	// Live returns those of some ids that are live.
	Live(ctx context.Context, tenant string, ids []string) ([]string, error)
	// Run takes a run to its receipt.
	Run(ctx context.Context, start Start) (*api.Receipt, error)
	// End gives a run its receipt without starting it. If it is live, End kills it, or waits unless the outcome is
	// killed.
	End(ctx context.Context, spec *api.RunSpec, ending *api.Receipt) (*api.Receipt, error)
	// Admit returns a Refused if a tenant may queue nothing more for now.
	Admit(tenant string) error
	// Pass fails unless the leader finds a fence open. It may close it in the same step.
	Pass(ctx context.Context, tenant string, fence *pb.Fence, closes bool) error
	// Withdraw asks the workers to refuse those runs of a tenant's campaigns that wait there. It only frees their places.
	Withdraw(ctx context.Context, tenant string)
	// Announce has the other gateways call Announced, and waits a short while for them.
	Announce(ctx context.Context, place Place)
}

// Found is a run that the cluster has accepted. It has no receipt while it is live.
type Found struct {
	ID, Owner string
	Kind      summary.Kind
	Receipt   *api.Receipt
	// Head is the version at which it ended.
	Head uint64
}

// A Start asks for a run.
type Start struct {
	Spec *api.RunSpec
	// Background is set for a campaign's run, and Resent for one that may be live already.
	Background, Resent bool
	// Restored is as in schedule.Run.
	Restored bool
	// Allowed is asked just before a worker is given the run. It returns the fence to send along, or nil to refuse the run.
	Allowed func() *pb.Fence
	// Sent is called once the run is on its way to a worker, ahead of whatever is sent later.
	Sent func()
	// Answered may be told of the whole result, for callers who wait.
	Answered func(*api.RunResult)
}

// Refused says that nothing was accepted.
type Refused struct{ *api.Refusal }

func (r Refused) Error() string { return r.Detail }

func failure(code connect.Code, format string, arguments ...any) error {
	return connect.NewError(code, fmt.Errorf(format, arguments...))
}

var errMoved = connect.NewError(connect.CodeUnavailable, errors.New("the tenant's queue is moving to another gateway"))

// A Service is one gateway's part of the queue.
type Service struct {
	*Directory
	ctx     context.Context
	cluster Cluster
	runtime tasks.Runtime
	crew    interface{ Go(func()) }
	large   lock
	changed chan struct{}
	memory  memory
	specs   specCache

	mutex      sync.Mutex
	schedulers map[string]*scheduler
	made       uint64
}

// New returns a service that schedules nothing until Serve is called, or after ctx has ended.
// It fits itself to a gateway with so many bytes of memory.
func New(ctx context.Context, runtime tasks.Runtime, cluster Cluster, memoryBytes int64) *Service {
	s := &Service{
		Directory: newDirectory(runtime, cluster), ctx: ctx, cluster: cluster, schedulers: map[string]*scheduler{},
		runtime: runtime, crew: runtime, changed: make(chan struct{}, 1),
		memory: memory{total: memoryBytes, reserved: map[string]int64{}},
	}
	s.large, s.specs.reads = newLock(runtime, s.memory.largeJobs()), cache.New[specsKey, *specsRead](s.memory.forSpecs())
	if runtime.Simulator == nil {
		s.crew = new(workpool.Crew)
	}
	return s
}

// Changed says that the configuration may have changed.
func (s *Service) Changed() { signal(s.changed) }

// everywhere stands for all campaigns in an announcement.
var everywhere Place

// Announced says that another gateway has added runs to a campaign.
func (s *Service) Announced(ctx context.Context, place Place) error {
	if place == everywhere {
		return s.reconcile()
	}
	if _, schedules := s.cluster.Tenant(place.Tenant); schedules { // that one has yet to learn of it
		defer s.Changed()
	}
	return s.SyncOne(ctx, place)
}

// Serve keeps a scheduler going for each queue that is this gateway's.
func (s *Service) Serve() {
	for s.ctx.Err() == nil {
		if err := s.reconcile(); err != nil {
			s.runtime.Sleep(s.ctx, retryDelay)
			continue
		}
		s.runtime.ReceiveWithin(s.ctx, s.changed, pollInterval)
	}
}

func (s *Service) reconcile() error {
	s.mutex.Lock()
	for name, t := range s.schedulers {
		if _, schedules := s.cluster.Tenant(name); !schedules {
			t.stop()
		}
	}
	s.mutex.Unlock()
	head, _, err := s.cluster.Head(s.ctx)
	if err == nil {
		err = s.Sync(s.ctx, head)
	}
	for _, name := range s.Tenants() {
		if t := s.scheduler(name); t != nil {
			signal(t.verifyWanted)
		}
	}
	return err
}

// scheduler returns a tenant's scheduler, which may still be loading, or nil if that is another gateway's job.
func (s *Service) scheduler(tenant string) *scheduler {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, schedules := s.cluster.Tenant(tenant); !schedules || s.ctx.Err() != nil {
		return nil
	}
	if t := s.schedulers[tenant]; t != nil && t.ctx.Err() == nil {
		return t
	}
	s.made++
	t := newScheduler(s, tenant)
	s.schedulers[tenant] = t
	s.runtime.Go(func() {
		t.serve()
		s.mutex.Lock()
		if s.schedulers[tenant] == t {
			delete(s.schedulers, tenant)
		}
		s.mutex.Unlock()
		s.runtime.Sleep(s.ctx, retryDelay)
		s.Changed()
	})
	return t
}

// Call answers a call about a tenant's queue. A change that it has begun goes on when ctx ends.
func (s *Service) Call(ctx context.Context, call *pb.QueueCall) (*pb.QueueReply, error) {
	t := s.scheduler(call.Tenant)
	if t == nil {
		return nil, errMoved
	}
	ctx, cancel := s.runtime.WithBoth(ctx, t.ctx)
	defer cancel()
	if !s.runtime.Receive(ctx, t.loaded) {
		return nil, errMoved
	}
	// The write of a single run is its own check, and a round that names no run is told only of receipts.
	if round := call.GetFind().GetFollow(); call.GetAdd() == nil && (round == nil || len(round.Runs) > 0) {
		if _, err := t.checkCurrent(ctx); err != nil {
			return nil, errors.Join(errMoved, err)
		}
	}
	reply, err := t.answer(ctx, call)
	if t.ctx.Err() != nil { // what it knew may be out of date
		return nil, errMoved
	}
	return reply, err
}
