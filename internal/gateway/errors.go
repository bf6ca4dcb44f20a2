package gateway

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/gateway/dispatch"
	"github.com/branchyard/branchyard/internal/gateway/historyid"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

func failure(code connect.Code, format string, arguments ...any) *connect.Error {
	return connect.NewError(code, errors.New(strings.ToValidUTF8(fmt.Sprintf(format, arguments...), "\uFFFD")))
}

func invalid(format string, arguments ...any) error {
	return failure(connect.CodeInvalidArgument, format, arguments...)
}

func notFound(format string, arguments ...any) error {
	return failure(connect.CodeNotFound, format, arguments...)
}

func denied(format string, arguments ...any) error {
	return failure(connect.CodePermissionDenied, format, arguments...)
}

// unavailable tells a client to ask again, perhaps elsewhere. The request may have taken effect.
func unavailable(format string, arguments ...any) error {
	return failure(connect.CodeUnavailable, format, arguments...)
}

// refused is a refusal as an error. It is cheap, since a flood makes many.
type refused struct{ *api.Refusal }

func (r refused) Error() string { return r.Detail }

// refusedAgain is the refusal of a request that repeats one whose outcome is unknown. That one may yet be accepted.
type refusedAgain struct{ refused }

func (r refusedAgain) Unwrap() error { return r.refused }

func refusalOf(refusal *pb.Refusal) refused {
	return refused{&api.Refusal{Quota: refusal.GetQuota(), RetryAfterMs: refusal.GetRetryAfterMs(), Detail: refusal.GetDetail()}}
}

// public gives any error the code that tells a client what to do.
func public(err error) *connect.Error {
	if known, ok := errors.AsType[*connect.Error](err); ok {
		return known
	}
	if refusal, ok := errors.AsType[refused](err); ok {
		answer := failure(connect.CodeResourceExhausted, "refused by the quota %q: %s", refusal.Quota, refusal.Detail)
		if _, again := errors.AsType[refusedAgain](err); again {
			answer = failure(connect.CodeUnavailable, "an earlier try may yet be accepted, and this one was %s", answer.Message())
		}
		answer.Meta().Set("Retry-After", strconv.Itoa(int(refusal.RetryAfterMs+999)/1000))
		if detail, err := connect.NewErrorDetail(refusal.Refusal); err == nil {
			answer.AddDetail(detail)
		}
		return answer
	}
	code := connect.CodeInternal
	switch {
	case errors.As(err, new(dispatch.TakenError)), errors.As(err, new(summary.UsedError)):
		code = connect.CodeAlreadyExists
	case errors.As(err, new(historyid.ChangedError)):
		answer := failure(connect.CodeFailedPrecondition, "%v", err)
		answer.Meta().Set(api.HistoryHeader, "changed")
		return answer
	case errors.Is(err, dispatch.ErrNoReceipt):
		code = connect.CodeNotFound
	case errors.Is(err, limits.ErrExceeded), errors.Is(err, limits.ErrBadPath):
		code = connect.CodeInvalidArgument
	case errors.Is(err, storeclient.ErrCollected):
		code = connect.CodeOutOfRange
	case errors.Is(err, dispatch.ErrUnsettled), errors.Is(err, rpc.ErrUnreachable), errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		code = connect.CodeUnavailable
	}
	return failure(code, "%v", err)
}

// outcomes makes every handler's error public, and counts calls.
type outcomes struct{ metrics *metrics }

func (o outcomes) finish(spec connect.Spec, err error) error {
	method := spec.Procedure[strings.LastIndexByte(spec.Procedure, '/')+1:]
	if err == nil {
		o.metrics.calls.WithLabelValues(method, "ok").Inc()
		return nil
	}
	answer := public(err)
	o.metrics.calls.WithLabelValues(method, answer.Code().String()).Inc()
	return answer
}

func (o outcomes) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		return response, o.finish(request.Spec(), err)
	}
}

func (o outcomes) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return o.finish(conn.Spec(), next(ctx, conn))
	}
}

func (outcomes) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
