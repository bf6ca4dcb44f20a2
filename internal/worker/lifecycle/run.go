package lifecycle

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/batching"
	"github.com/branchyard/branchyard/internal/cluster/accept"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/rider"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/script"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

// Run is one run on one worker.
type Run struct {
	host    *Host
	machine Machine
	request *pb.Execute
	spec    *api.RunSpec
	script  *script.Script
	progress

	// lease ends when the worker is given up for lost. ctx also ends when the run is killed.
	lease, ctx  context.Context
	kill        context.CancelCauseFunc
	incarnation uint64

	// Output is what the run's programs have printed.
	Output Output

	tenant  *api.Tenant
	tenants map[string]*api.Tenant // as of its acceptance
	// requiredCheck is the tenant's, as it was when the checks were last listed.
	requiredCheck []string
	attempt       atomic.Pointer[attempt]
	slack         batching.SlackBudget
	chunks        atomic.Uint32 // logged so far in this attempt
	leftSerial    atomic.Uint64 // see leaveChunks
	snapshotIDs   snapshotIDs
	moves         atomic.Uint32 // tried so far, on any worker
	extendedLimit atomic.Int64  // the time limit, once it has been extended
	archivesSent  atomic.Uint32 // by moves that failed, or are under way
	arrival       arrival
	carried       atomic.Pointer[carried]
	waiter        atomic.Pointer[waiter]
	checkLost     atomic.Bool // what a check read has gone stale
	// interruptSubmit is set while an open branch waits for the verdict on its commit.
	interruptSubmit atomic.Pointer[context.CancelCauseFunc]
	inSubmit        bool // it has been interrupted for a move

	// Only whoever drives the run uses the rest.
	matchedAt uint64 // the version at which the patterns of --reserve last were
	ordinal   uint32 // of the last body staged
	staged    staging
	fork      uint64 // what the last attempt saw
	// trail is where its lost attempts went.
	trail branch.Trail
	// appliedReadAt is the snapshot that was read by the agent whose changes this run applies.
	appliedReadAt uint64
	// interruption is what the next attempt must wait out.
	interruption *interruption
	// What a built-in agent printed, such as a received message. It is output only if that attempt commits.
	result   bytes.Buffer
	end      *over // set once the run has its receipt
	commitUs uint64
	rider    *rider.Rider // set once it has checks to take turns at
	borrowed int64        // from the worker's memory
	// The message of the run whose changes this one applies.
	inheritedMessage string
	// A built-in agent has changed a file whose rule has a check.
	metRuleCheck atomic.Bool
	// explored is set once the agent of a run that applies its own changes is done.
	explored atomic.Pointer[explored]
}

// attempt is what the sequencer said when it let an attempt start.
type attempt struct {
	*pb.Start
	head, index uint64
	began       time.Time
	footprint   *pb.Footprint // for which it was started
	handed      []*pb.Entry   // true at head
	used        bool          // a program has run since head was the newest version
}

// holds reports whether others may be waiting for the attempt.
func (a *attempt) holds() bool { return a.Reserving || a.HoldsWrites }

// New returns a run that has not been accepted yet. lease ends when this incarnation is given up for lost.
// The error says what is wrong with the request.
func New(lease context.Context, incarnation uint64, host *Host, machine Machine, request *pb.Execute) (*Run, error) {
	r := &Run{host: host, machine: machine, request: request, spec: request.Spec, lease: lease, incarnation: incarnation}
	if len(r.spec.InlineScript) > 0 {
		var err error
		if r.script, err = script.Parse(r.spec.InlineScript); err != nil {
			return nil, err
		}
	}
	r.arrival.pending.Store(request.Move != nil)
	r.lease = storeclient.WithOutageObserver(lease, r.blocked)
	r.ctx, r.kill = context.WithCancelCause(r.lease)
	return r, nil
}

// Kill ends the run as killed, unless it commits first. It may be called at any time, and does not wait.
func (r *Run) Kill() { r.kill(errKilled) }

// AddWait counts time that the run waited before it was accepted.
func (r *Run) AddWait(d time.Duration) {
	if r.tally.waited.Add(int64(d)); !r.request.Restart { // or it was accepted long ago
		r.tally.waitedBefore.Add(int64(d))
	}
}

// Execute has the run accepted, calls accepted, and carries the run to its receipt. nonce is random.
func (r *Run) Execute(nonce uint64, accepted func()) *pb.Executed {
	defer r.kill(nil)
	defer r.Output.close()
	defer r.repay()
	defer r.holdWork(nil)
	defer r.carry(nil)
	if answer := r.accept(nonce, false); answer != nil {
		return answer
	}
	if r.arrival.accepted = accepted; !r.Arriving() {
		accepted()
	}

	err := r.prepare()
	if err == nil {
		err = r.afterInterruption(r.play())
	}
	for errors.Is(err, errAgain) {
		err = r.afterInterruption(r.play())
	}
	if err != nil {
		err = r.finish(err)
	}
	if err == nil {
		err = r.fetchReceipt()
	}
	if err != nil {
		return fenced(err)
	}
	if r.end.receipt.Outcome == api.Committed {
		r.Output.flush()
		r.Output.deliver(r.result.Bytes())
	}
	return &pb.Executed{Status: pb.Response_ENDED, Receipt: r.end.receipt, CommitUs: r.commitUs, Output: r.Output.ifShort()}
}

// Cancel takes the place of Execute. It has the run accepted and killed in one step, which leaves a receipt.
func (r *Run) Cancel(nonce uint64) *pb.Executed {
	defer r.kill(nil)
	return r.accept(nonce, true)
}

// fenced is the answer of a worker that cannot say how a run ends.
func fenced(err error) *pb.Executed {
	return &pb.Executed{Status: pb.Response_FENCED, Error: err.Error()}
}

// accept returns nil once the run is live and this worker's. A kill does not interrupt it: nobody would end that run.
func (r *Run) accept(nonce uint64, killed bool) *pb.Executed {
	settings, err := r.host.Sequencer.Settings(r.lease, r.request.ConfigEpoch)
	if err != nil {
		return fenced(err)
	}
	r.tenant = settings.Tenants[r.spec.Tenant]
	var verdict *pb.Response
	if r.Arriving() {
		verdict, err = r.lookAtMoving()
	} else {
		verdict, err = r.askToAccept(nonce, killed)
	}
	if err != nil {
		return fenced(err)
	} else if verdict.Status != pb.Response_OK {
		return &pb.Executed{Status: verdict.Status, Receipt: verdict.Receipt, Refusal: verdict.Refusal, Error: verdict.Error}
	}
	if settings, err = r.host.Sequencer.Settings(r.lease, verdict.ConfigEpoch); err != nil {
		return fenced(err)
	}
	r.tenant = cmp.Or(settings.Tenants[r.spec.Tenant], &api.Tenant{Name: r.spec.Tenant})
	r.tenants = settings.Tenants
	r.Output.hide(r.currentTenant)
	r.Output.shelveIn(world{Run: r}.NewSpill, r.host.Memory.For(r.spec.Tenant))
	r.slack.Start(r.host.Clock.Now())
	r.snapshotIDs.nonce = nonce
	r.noteOrigin(verdict.Start)
	r.beginAttempt(verdict, nil)
	return nil
}

func (r *Run) askToAccept(nonce uint64, killed bool) (*pb.Response, error) {
	slack := r.acceptSlack()
	return accept.Run(r.lease, r.host.Sequencer, r.host.Stores.Receipt, r.spec.Tenant, slack, &pb.Accept{
		Run: r.spec.Id, Node: r.host.Name, Incarnation: r.incarnation, AbsentAtIndex: r.request.AbsentAtIndex, Nonce: nonce,
		Summary: summary.Of(r.spec, r.tenant), TimeoutMs: uint32(r.timeLimit().Milliseconds()), Killed: killed,
		DryRun: r.spec.DryRun, PlainRetry: r.spec.PlainRetry, Digest: r.request.Digest, MaxAttempts: r.fewerAttempts(), Restart: r.request.Restart,
		Operators: r.request.Operators(), Fence: r.request.Fence, Move: r.request.Move,
	})
}

func (r *Run) beginAttempt(response *pb.Response, footprint *pb.Footprint) {
	next := &attempt{Start: response.Start, head: response.Head, index: response.Index, footprint: footprint, handed: response.Start.Files}
	next.began = r.host.Clock.Now()
	r.attempt.Store(next)
	r.Output.begin(next.Attempt)
}

func (r *Run) serial() uint64 { return r.attempt.Load().Serial }

func (r *Run) timeLimit() time.Duration {
	if extended := r.extendedLimit.Load(); extended > 0 {
		return min(time.Duration(extended), r.longestTimeLimit())
	}
	limit := cmp.Or(time.Duration(r.spec.TimeoutMs)*time.Millisecond, limits.DefaultTimeout)
	return min(limit, r.longestTimeLimit(), cmp.Or(r.allowedTime(r.tenant), limit))
}

// fewerAttempts returns the caller's limit on attempts, or zero if it is not below the usual one.
func (r *Run) fewerAttempts() uint32 {
	if r.spec.MaxAttempts < limits.Attempts {
		return r.spec.MaxAttempts
	}
	return 0
}

// lastAttempt reports whether a conflict would end the run.
func (r *Run) lastAttempt() bool {
	usual := limits.Attempts + r.attempt.Load().Interruptions
	if r.request.Restart && r.request.Move == nil && !r.attempt.Load().RestartUnused {
		usual++
	}
	return r.attempt.Load().Attempt >= cmp.Or(r.fewerAttempts(), usual)
}

// over says that the run has its receipt. It is the error of any call that did not ask for one.
type over struct {
	receipt *api.Receipt // nil if it is only in the stores
	index   uint64
}

func (*over) Error() string { return "the run has ended" }

// errFenced means that the sequencer no longer hears this attempt.
var errFenced = errors.New("the cluster gave this worker up for lost")

// call speaks for the current attempt, for as long as the answer is to wait.
// A response's status is OK, CONFLICT, STAGE_AGAIN, SEARCH_AGAIN or CHECK_AGAIN, and any other is an error.
func (r *Run) call(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	request.Tenant = r.spec.Tenant
	r.allowSlack(request)
	request.Attempt = r.speaker(request)
	for {
		response, err := r.host.Sequencer.Call(ctx, request)
		if err != nil {
			return nil, err
		}
		switch response.Status {
		case pb.Response_WAITING:
		case pb.Response_OK, pb.Response_CONFLICT, pb.Response_STAGE_AGAIN, pb.Response_SEARCH_AGAIN, pb.Response_CHECK_AGAIN:
			// The policy that a branch merges by must be no older than its snapshot.
			_, err := r.host.Sequencer.Settings(ctx, response.ConfigEpoch)
			return response, err
		case pb.Response_ENDED:
			if request.GetCheck() != nil && request.Attempt.GetSerial() <= r.leftSerial.Load() {
				return nil, errFenced // only that attempt has ended
			}
			return nil, &over{response.Receipt, response.Index}
		case pb.Response_FORBIDDEN:
			_, err := r.host.Sequencer.Settings(ctx, response.ConfigEpoch) // they may only call for another check
			return nil, cmp.Or[error](err, &ending{outcome: api.Aborted, reason: api.ReasonForbidden, detail: response.Error})
		case pb.Response_FENCED:
			return nil, errFenced
		default:
			return nil, fmt.Errorf("%w: %s", limits.ErrExceeded, cmp.Or(response.Error, response.Refusal.GetDetail()))
		}
	}
}

func (r *Run) currentAttempt() *pb.Attempt {
	return &pb.Attempt{
		Run: r.spec.Id, Serial: r.serial(), Number: r.attempt.Load().Attempt,
		Incarnation: r.incarnation, Move: r.request.GetMove().GetNumber(),
	}
}

// concluded takes the error of a call that asks for the run's receipt, and returns nil if there is one.
func (r *Run) concluded(err error) error {
	if end, ended := errors.AsType[*over](err); ended {
		r.end = end
		return nil
	}
	return err
}

// wait is call for a request that waits for other runs.
func (r *Run) wait(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	defer r.waitedSince(r.host.Clock.Now())
	return r.call(ctx, request)
}

func (r *Run) waitedSince(start time.Time) { r.tally.waited.Add(int64(r.host.Clock.Now().Sub(start))) }

// world is what a branch of this run sees.
type world struct {
	*Run
	failed func(error)
}

func (w world) At(version uint64) branch.Snapshot { return w.host.Stores.At(w.spec.Tenant, version) }
func (w world) Now() time.Time                    { return w.host.Clock.Now() }
func (w world) NewLock() sync.Locker              { return w.host.Clock.NewLock() }
func (w world) NewSpill() (branch.Spill, error)   { return w.machine.NewSpill() }
func (w world) Failed(cause error)                { w.failed(cause) }

func (w world) Settings() *branch.Settings {
	settings, _ := w.host.Sequencer.Settings(w.lease, 0) // it does not wait, so it cannot fail
	return settings
}

func (r *Run) branchOptions(version uint64) branch.Options {
	options := branch.Options{Version: version, Tenant: r.currentTenant(), Tenants: r.tenants, Operator: r.unbound()}
	options.WriteTimes = r.host.WriteTimes
	options.RunsChecks = r.NeedsSandbox() && !r.dry()
	if len(r.spec.Command) > 0 { // other runs are too short to need it
		options.UsesMailbox = r.announceMailbox
	}
	options.Oversize = r.spec.Revert != nil && !r.dry()
	options.Memory, options.Charge = r.host.Memory.For(r.spec.Tenant), r.host.Charge
	options.Searches = r.searchSource()
	if options.DryRun = r.dry(); !options.DryRun {
		options.MaxReads = int(cmp.Or(options.Tenant.MaxReads, limits.DefaultReads))
		if r.request.Operators() {
			options.MaxReads = max(options.MaxReads, limits.DefaultReads)
		}
	}
	return options
}

// unbound reports whether the run's built-in agent has the operator's rights. Applied changes do not, since they are
// their tenant's. Nor does any check: see Branch.ForCheck.
func (r *Run) unbound() bool {
	return r.request.Operator && !access.AppliesKept(r.spec) && len(r.spec.RepairCommand) == 0
}

// look returns a branch that is only looked at, and never submitted.
func (r *Run) look(ctx context.Context, version uint64) *branch.Branch {
	return branch.New(ctx, world{r, func(error) {}}, r.branchOptions(version))
}
