package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Imports that are sent again
//
// Only its client has an import's files, so only that can start it again. It numbers its tries, and gives them all one
// random key. The leader hands the run to each later try, under a new serial, and no longer hears the one before.

// resendWindow is how long a client has to send an import again, once its stream has broken.
const resendWindow = 10 * time.Second

// A resend tells the leader which try of which request a run is. The zero value is for one that is never taken over.
type resend struct {
	digest uint64
	try    uint32
}

func resendOf(header *api.ImportHeader, rules access.Rules) resend {
	if header.ResendKey == "" {
		return resend{}
	}
	request := fmt.Sprintln(rules.Tenant.Name, rules.Operator, header.Restore, header.ResendKey)
	return resend{xxhash.Sum64String(request) | 1, cmp.Or(header.Try, 1)}
}

// A brokenStream is the error of an import whose client has gone, or has turned to another gateway.
type brokenStream struct{ error }

func (b brokenStream) Unwrap() error { return b.error }

// beginAgain starts the attempt of a run that has been taken over.
func (r *ownRun) beginAgain() error {
	response, err := r.call(&pb.Request{Call: &pb.Request_Retry{Retry: &pb.Retry{}}})
	if err == nil {
		r.attempt.Number, r.fork, r.configEpoch = response.Start.Attempt, response.Head, response.ConfigEpoch
	}
	return err
}

// awaitResend takes the place of finish. The run is killed later, unless another try has taken it over.
func (r *ownRun) awaitResend(cause error) error {
	defer r.gateway.ownRuns.RUnlock()
	r.over = true
	verdict := &api.Receipt{Outcome: api.Aborted, Message: r.message}
	explain(verdict, cause)
	finish := &pb.Request_Finish{Finish: &pb.Finish{Receipt: verdict}}
	time.AfterFunc(resendWindow, func() {
		// If this fails, the run is lost with the gateway's lease.
		_, _ = r.gateway.link.Call(r.lease, &pb.Request{Tenant: r.tenant, Attempt: r.attempt, Call: finish})
	})
	return unavailable("run %s was interrupted: %v", r.attempt.Run, cause)
}

// abandonedBy reports whether work stopped because the client of a call went away.
func abandonedBy(call context.Context, err error) bool {
	_, broken := errors.AsType[brokenStream](err)
	_, over := errors.AsType[ended](err)
	return broken || !over && call.Err() != nil && public(err).Code() == connect.CodeUnavailable
}
