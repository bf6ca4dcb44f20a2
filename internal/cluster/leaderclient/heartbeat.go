package leaderclient

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/base/batching"
	"github.com/branchyard/branchyard/internal/base/goruntime"
	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/node"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/upgrade"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// Interval is the time between heartbeats of a node that serves.
	Interval = 500 * time.Millisecond
	// A node that is starting reports more often, so that a cluster comes up quickly.
	startingInterval = 25 * time.Millisecond
	startingPeriod   = 5 * time.Second
	// heartbeatTimeout bounds one try, so that what a heartbeat reports is never very old.
	heartbeatTimeout = 2 * time.Second
	// leavePatience is how long a node that stops waits for the leader to hear of it. That outlasts an election.
	leavePatience = time.Second
)

// A lease is one registration with the leader.
type lease struct {
	incarnation uint64
	granted     chan struct{}
	ctx         context.Context
	fence       context.CancelFunc
}

func newLease(incarnation uint64) *lease {
	ctx, fence := context.WithCancel(context.Background())
	return &lease{incarnation, make(chan struct{}), ctx, fence}
}

// Lease waits until the node is registered. It returns the incarnation, and a context that ends when the
// leader says that it was given up for lost. A worker or gateway then registers as a new incarnation.
// A store or sequencer registers as the same one.
func (l *Link) Lease(ctx context.Context) (uint64, context.Context, error) {
	current := l.currentLease()
	select {
	case <-current.granted:
		return current.incarnation, current.ctx, nil
	case <-ctx.Done():
		return 0, nil, ctx.Err()
	}
}

func (l *Link) currentLease() *lease {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lease
}

// Config returns the newest configuration known here, which is empty at first. Do not change it.
func (l *Link) Config() *pb.Config { return l.view.Load().config }

// Changed returns a channel that is closed at the next change of Config. Take it before reading Config.
func (l *Link) Changed() <-chan struct{} { return l.view.Load().replaced }

// ConfigAtLeast waits for a configuration with this epoch or a later one.
func (l *Link) ConfigAtLeast(ctx context.Context, epoch uint64) (*pb.Config, error) {
	for {
		current := l.view.Load()
		if current.config.Epoch >= epoch {
			return current.config, nil
		}
		l.Poke()
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Use returns what each tenant had used across the cluster at the last heartbeat.
func (l *Link) Use() []*pb.TenantUse { return *l.use.Load() }

// TakeWorkloads returns how the leader compared tenants at a worker's last heartbeat, and then nil until the next.
func (l *Link) TakeWorkloads() *pb.Workloads { return l.workloads.Swap(nil) }

// Poke brings the next heartbeat forward.
func (l *Link) Poke() {
	select {
	case l.poke <- struct{}{}:
	default:
	}
}

// Leave tells the leader that the node is stopping, so that nobody counts on it for the rest of its lease.
// If a leader answers soon, Config is as new as that answer.
func (l *Link) Leave() {
	l.node.Stopping.Store(true)
	l.Poke()
	select {
	case <-l.left:
	case <-time.After(leavePatience):
	}
}

func (l *Link) beat(ctx context.Context) {
	var slack time.Duration
	for started := time.Now(); ctx.Err() == nil; {
		wait := Interval
		if ready := l.beatOnce(ctx, slack); !ready && time.Since(started) < startingPeriod {
			wait = startingInterval
		}
		select {
		case <-time.After(wait):
			slack = batching.MaxSlack
		case <-l.poke:
			slack = 0
		case <-ctx.Done():
		}
	}
}

func (l *Link) beatOnce(ctx context.Context, slack time.Duration) (ready bool) {
	current, settings := l.currentLease(), l.node.Settings
	beat := &pb.Heartbeat{
		Node: &pb.Node{
			Name: settings.Name, Role: settings.Role, Address: settings.Address, HttpAddress: settings.HTTPAddress,
			Incarnation: current.incarnation, Cores: uint32(goruntime.Cores), Zone: settings.Zone,
		},
		CpuUs: uint64(goruntime.CPU().Microseconds()),
	}
	if err := l.node.DiskError(); errors.Is(err, node.ErrDiskHangs) {
		beat.Problem = err.Error()
	}
	beat.Node.Joined, beat.Node.Generation, beat.Node.KnowsTrust = settings.Joined, l.node.Generation, true
	beat.Node.Release = upgrade.This
	l.configs.Describe(beat)
	beat.Stopping = l.node.Stopping.Load()
	l.report(beat)
	l.registration.Claim(beat)
	beat.WholeUse = l.told == nil
	beat.Use = slices.DeleteFunc(beat.Use, func(use *pb.TenantUse) bool { return use.CpuUs == l.told[use.Tenant] })

	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	request := &pb.Request{Call: &pb.Request_Heartbeat{Heartbeat: beat}, SlackUs: uint32(slack.Microseconds())}
	sent := time.Now()
	response, err := l.Call(ctx, request)
	if err != nil {
		l.noteLateHeartbeat()
		l.node.SetHealth(node.Health{Note: join(l.whyUnheard(err), beat.Note), Stall: beat.Problem})
		return false
	}
	l.refusal.Store(nil)
	if response.Draining {
		l.noteDrain()
	}
	switch l.registration.Note(beat, response); {
	case response.Status == pb.Response_FENCED && beat.First:
		l.Poke()
		return false
	case response.Status == pb.Response_FENCED:
		l.node.Log.Warn("the cluster gave this node up for lost; registering again")
		l.node.SetHealth(node.Health{Note: "given up for lost", Stall: beat.Problem})
		l.renew(current)
		return false
	case response.Status != pb.Response_OK:
		l.node.SetHealth(node.Health{Note: response.Error})
		return false
	}
	l.use.Store(&response.Use)
	l.workloads.Store(response.Workloads)
	l.heard.Store(&Heard{response.Index, beat.Node.Incarnation})
	l.noteTold(beat, response)
	if config := l.configs.Receive(response); config != nil {
		l.node.SetConfig(config)
		close(l.view.Swap(&view{config, make(chan struct{})}).replaced)
	}
	l.node.ConfirmTrust(sent)
	l.chooseGateway(time.Since(sent))
	l.connectAhead()
	select {
	case <-current.granted:
	default:
		close(current.granted)
	}
	l.node.SetHealth(node.Health{Ready: beat.Ready, Note: beat.Note, Stall: cmp.Or(beat.Problem, response.Stall)})
	if beat.Stopping {
		l.closeLeft.Do(func() { close(l.left) })
	}
	return beat.Ready
}

// connectAhead connects one of many workers to one more store. The first load would otherwise start the
// handshakes of all workers at once, which can hold a store up for seconds.
func (l *Link) connectAhead() {
	stores := slices.DeleteFunc(slices.Clone(l.Config().Nodes), func(n *pb.Node) bool { return n.Role != identity.Store || n.Lost })
	if l.turn++; l.relayed() && len(stores) > 0 {
		l.node.Peers.To(stores[(l.node.Incarnation>>1+l.turn)%uint64(len(stores))].Address).Connect()
	}
}

// noteTold remembers which totals the leader has. A new leader says that it lacks some, and is then sent all.
func (l *Link) noteTold(beat *pb.Heartbeat, response *pb.Response) {
	if !response.KnowsUse {
		l.told = nil
		return
	}
	if l.told == nil {
		l.told = map[string]uint64{}
	}
	for _, use := range beat.Use {
		l.told[use.Tenant] = use.CpuUs
	}
}

func (l *Link) renew(lost *lease) {
	incarnation := lost.incarnation
	if l.node.Role == identity.Worker || l.node.Role == identity.Gateway {
		incarnation = node.NewIncarnation()
	}
	l.mutex.Lock()
	l.lease = newLease(incarnation)
	l.mutex.Unlock()
	lost.fence()
}

func join(problem, note string) string {
	if note == "" {
		return problem
	}
	return problem + ": " + note
}

// Heard is what the leader said to a heartbeat.
type Heard struct {
	// Index is at or after everything that was acknowledged before the heartbeat.
	Index uint64
	// Incarnation is the one that sent it.
	Incarnation uint64
}

// Heard returns the answer to the last heartbeat that had one, or zeros.
func (l *Link) Heard() Heard { return *cmp.Or(l.heard.Load(), &Heard{}) }

// Leased returns a context that ends when the current incarnation is given up for lost. It does not wait for that one to register.
func (l *Link) Leased() context.Context { return l.currentLease().ctx }

// Drained returns a context that ends when the node hears that it is being drained.
func (l *Link) Drained() context.Context { return l.drained }

// whyUnheard words the failure of a heartbeat. If the cluster refuses this node, that is also logged.
func (l *Link) whyUnheard(err error) string {
	refusal := l.refusal.Load()
	if remote, refused := errors.AsType[rpc.RemoteError](err); refused {
		refusal = &remote
	}
	if refusal == nil {
		return "cannot reach a leading sequencer"
	}
	l.logRefusal.Do(func() { l.node.Log.Error("the cluster refuses this node", "error", *refusal) })
	return refusal.Error()
}
