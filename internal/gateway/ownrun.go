package gateway

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/base/sleep"
	"github.com/branchyard/branchyard/internal/cluster/accept"
	"github.com/branchyard/branchyard/internal/cluster/node"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/secrets"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

// ownRunLimit ends an import whose client has stalled. Each chunk starts it anew.
const ownRunLimit = time.Hour

// An ownRun is a run that the gateway executes itself: an import, or a change of policy.
type ownRun struct {
	gateway *gateway
	tenant  string
	attempt *pb.Attempt
	fork    uint64
	// configEpoch is that of the configuration at the fork.
	configEpoch uint64
	// secrets are the tenant's, and are masked in the receipt.
	secrets         secrets.Set
	message, author string
	merged          []string
	permit          *pb.Permit
	// lease ends when the gateway stops or is given up for lost, and the run with it.
	lease context.Context
	over  bool
	// takenOver says that an earlier try had the run.
	takenOver bool
	// unsent is why a run that reserved ends, if no import uses it.
	unsent error
}

// An ownRequest asks for an ownRun.
type ownRequest struct {
	tenant, id, summary, message string
	operators                    bool // see api.OwnerOf
	resend
}

func (r ownRequest) kind() summary.Kind {
	if r.operators {
		return summary.KindOf(r.summary)
	}
	return summary.KindOf(r.summary).For(r.tenant)
}

func (r *ownRun) describe(message string) {
	r.message = r.secrets.Mask(message)
	r.author = authorIn(r.message)
}

// authorIn returns the author that an import's message names, if git would take it.
func authorIn(message string) string {
	_, rest, _ := strings.Cut(message[max(0, strings.LastIndex(message, "\n\n")):], "\n"+access.GitAuthorTrailer)
	if author, _, _ := strings.Cut(rest, "\n"); limits.CheckAuthor(author) == nil {
		return author
	}
	return ""
}

// ended is the error of a call that found its run over.
type ended struct{ receipt *api.Receipt }

func (ended) Error() string { return "the run has ended" }

// conflicted is the error of a run that lost to other commits.
type conflicted struct{ conflicts []*api.Conflict }

func (conflicted) Error() string { return "the run lost to another commit" }

// execute has a run accepted, and calls work, which returns the error of ownRun.submit or any other.
// Whatever happens, the run gets a receipt. If its id has been used, that run's receipt is returned instead.
func (g *gateway) execute(
	ctx context.Context, who *caller, request ownRequest, work func(*ownRun) error,
) (*api.Receipt, error) {
	run, receipt, err := g.begin(ctx, who, request)
	if run == nil {
		return receipt, err
	}
	if run.takenOver {
		err = run.beginAgain()
	}
	if err == nil {
		err = work(run)
	}
	if request.try > 0 && abandonedBy(ctx, err) {
		return nil, run.awaitResend(err)
	}
	return run.finish(err)
}

// begin returns a new run, which the caller must finish, or else the receipt of an earlier run with the id.
func (g *gateway) begin(ctx context.Context, who *caller, request ownRequest) (run *ownRun, _ *api.Receipt, _ error) {
	if !g.ownRuns.TryRLock() {
		return nil, nil, unavailable("%s is stopping", g.node.Name)
	}
	defer func() {
		if run == nil {
			g.ownRuns.RUnlock()
		}
	}()
	if err := g.checkNotQueued(ctx, request.id); err != nil {
		return nil, nil, err
	}
	run, receipt, err := g.accept(who, request)
	if _, isRefusal := errors.AsType[refused](err); isRefusal {
		var end *pb.End
		end, err = g.settle(ctx, who.asking(request.kind()), g.doubt(request.tenant, request.id, err), true)
		receipt = end.GetReceipt()
	}
	return run, receipt, err
}

// finish takes the error with which a run's work stopped, and sees that the run has a receipt. It is called once.
func (r *ownRun) finish(err error) (*api.Receipt, error) {
	defer r.gateway.ownRuns.RUnlock()
	r.over = true
	if over, ok := errors.AsType[ended](err); ok {
		return over.receipt, nil
	}
	verdict := &api.Receipt{Outcome: api.Aborted, Message: r.message}
	if lost, ok := errors.AsType[conflicted](err); ok {
		verdict.Reason, verdict.Conflicts, err = api.ReasonConflict, lost.conflicts, nil
		verdict.Detail = fmt.Sprintf("Another commit changed %q meanwhile. Look at it, and try again.", lost.conflicts[0].Path)
	} else if landed, ok := errors.AsType[alreadyLanded](err); ok {
		verdict.Reason, verdict.Detail, err = api.ReasonAlreadyDone, landed.Error(), nil
	} else if errors.Is(err, errLetGo) {
		verdict.Reason, verdict.Detail, err = api.ReasonClosed, "This run only reserved paths for an import, which went on in another run or was given up.", nil
	} else {
		explain(verdict, err)
	}
	verdict.Detail = r.secrets.Mask(verdict.Detail)
	for _, conflict := range verdict.Conflicts {
		conflict.Path = r.secrets.Mask(conflict.Path)
	}
	_, finishing := r.call(&pb.Request{Call: &pb.Request_Finish{Finish: &pb.Finish{Receipt: verdict}}})
	over, ok := errors.AsType[ended](finishing)
	switch {
	case !ok:
		return nil, unavailable("run %s was interrupted: %v", r.attempt.Run, finishing)
	case over.receipt.Outcome == api.Aborted && err != nil:
		return nil, err
	}
	return over.receipt, nil
}

// receiptDespite returns the receipt of an earlier import with the id, or else the refusal.
func (g *gateway) receiptDespite(ctx context.Context, refusal error, who *caller, tenant, id string) (*api.Receipt, error) {
	end, err := g.settle(ctx, who.asking(summary.KindOf(summary.Import)), g.doubt(tenant, id, refusal), true)
	return end.GetReceipt(), err
}

// explain blames either the request, or else the circumstances, in which case a client may try again.
func explain(verdict *api.Receipt, err error) {
	answer := public(err)
	verdict.Detail = strings.ToValidUTF8(fmt.Sprintf("%.*s", limits.MessageText, answer.Message()), "\ufffd")
	switch code := answer.Code(); {
	case errors.Is(err, limits.ErrExceeded):
		verdict.Reason = api.ReasonLimit
	case code == connect.CodeInvalidArgument || code == connect.CodePermissionDenied || code == connect.CodeOutOfRange:
		verdict.Reason = api.ReasonForbidden
	default:
		verdict.Outcome, verdict.Reason = api.Killed, api.ReasonWorkerLost
	}
}

// accept returns a new run, or the receipt of an earlier one. It outlasts its client, so that no accepted run is left unattended.
func (g *gateway) accept(who *caller, request ownRequest) (*ownRun, *api.Receipt, error) {
	tenant, id := request.tenant, request.id
	if who.refusal != nil {
		return nil, nil, who.refusal
	}
	incarnation, lease, err := g.link.Lease(g.contact.soon())
	if err != nil {
		return nil, nil, unavailable("%s has no lease", g.node.Name)
	}
	receipts := func(_ context.Context, tenant, id string, index uint64) (*pb.End, uint64, error) {
		return g.StoredEnd(tenant, id, index)
	}
	verdict, err := accept.Run(lease, g.link, receipts, tenant, 0, &pb.Accept{
		Run: id, Node: g.node.Name, Incarnation: incarnation, Summary: request.summary, Operators: request.operators,
		Digest: request.digest, Try: request.try,
		TimeoutMs: uint32(ownRunLimit / time.Millisecond), Nonce: node.NewIncarnation(),
	})
	if err != nil {
		return nil, nil, err
	}
	switch verdict.Status {
	case pb.Response_OK:
		attempt := &pb.Attempt{Run: id, Serial: verdict.Start.Serial, Number: verdict.Start.Attempt, Incarnation: incarnation}
		run := &ownRun{
			gateway: g, tenant: tenant, attempt: attempt, fork: verdict.Head, configEpoch: verdict.ConfigEpoch, lease: lease,
			secrets: secrets.Of(who.roster.tenants[tenant]), takenOver: verdict.Start.LostWorker != "",
		}
		run.describe(request.message)
		return run, nil, nil
	case pb.Response_REFUSED:
		return nil, nil, refusalOf(verdict.Refusal)
	case pb.Response_INVALID:
		return nil, nil, invalid("%s", verdict.Error)
	case pb.Response_FENCED:
		return nil, nil, unavailable("%s has lost its lease", g.node.Name)
	}
	end, found, err := g.Despite(lease, tenant, id, who.asking(request.kind()), true)
	if err == nil && !found {
		err = unavailable("%s cannot find the earlier run %s", g.node.Name, id)
	}
	return nil, end.GetReceipt(), err
}

// call speaks for the run, for as long as it is told to wait. If the run is over, the error is ended.
func (r *ownRun) call(request *pb.Request) (*pb.Response, error) {
	return r.callWithin(r.lease, request)
}

func (r *ownRun) callWithin(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	request.Tenant, request.Attempt = r.tenant, r.attempt
	for {
		response, err := r.gateway.link.Call(ctx, request)
		if err != nil {
			return nil, err
		}
		switch response.Status {
		case pb.Response_WAITING:
		case pb.Response_REFUSED:
			sleep.For(ctx, time.Duration(response.Refusal.GetRetryAfterMs())*time.Millisecond)
		case pb.Response_INVALID:
			return nil, invalid("%s", response.Error)
		case pb.Response_FORBIDDEN:
			return nil, denied("%s", response.Error)
		case pb.Response_FENCED:
			return nil, unavailable("%s has lost its lease", r.gateway.node.Name)
		case pb.Response_ENDED:
			if response.Receipt != nil {
				return nil, ended{response.Receipt}
			}
			end, err := r.gateway.AwaitEnd(r.lease, &api.LiveRun{Id: r.attempt.Run, Tenant: r.tenant})
			if err != nil {
				return nil, err
			}
			return nil, ended{end.Receipt}
		default:
			return response, nil
		}
	}
}

// submit returns the error ended if the run is over, and otherwise why it is not.
func (r *ownRun) submit(commit *pb.Commit, proofs []*pb.StageProof) (*pb.Response, error) {
	commit.Fork = r.fork
	for n, path := range r.merged {
		r.merged[n] = r.secrets.Mask(path)
	}
	return r.call(&pb.Request{Call: &pb.Request_Submit{Submit: &pb.Submit{
		Commit: commit, Receipt: &api.Receipt{Message: r.message, Author: r.author, Merged: r.merged}, Proofs: proofs, Permit: r.permit,
	}}})
}
