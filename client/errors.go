package client

import (
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
)

// The kinds of failure that callers tell apart with errors.Is.
var (
	ErrNotFound    = errors.New("not found")
	ErrInvalid     = errors.New("invalid request")
	ErrDenied      = errors.New("permission denied")
	ErrUnavailable = errors.New("the cluster is unavailable")
)

// ErrUnknownToken is the ErrDenied of a token that the cluster has revoked, or never had.
var ErrUnknownToken = fmt.Errorf("%w: unknown token", ErrDenied)

// ErrHistoryChanged says that the caller's versions are, or may be, those of another history. See InHistory.
var ErrHistoryChanged = errors.New("the history has changed")

// ErrIncomplete comes with the part of a list that could be had.
var ErrIncomplete = errors.New("the list is incomplete")

// A RefusedError says that the cluster has accepted no run with a request's id, and when to try again.
// A client that has reported an unknown outcome for an id never returns one for that id.
type RefusedError struct {
	Quota      string
	RetryAfter time.Duration
	Detail     string
}

func (e *RefusedError) Error() string {
	return fmt.Sprintf("refused by the quota %q: %s; try again in %v", e.Quota, e.Detail, e.RetryAfter)
}

func isRefusal(err error) bool {
	_, refused := errors.AsType[*RefusedError](err)
	return refused
}

// An UnknownOutcomeError says that a run may have been accepted, or may yet be. Asking again with its id is safe.
type UnknownOutcomeError struct {
	ID    string
	Cause error
	// Campaign is set instead of ID, for a call that queues a campaign's runs.
	Campaign string
	// Earlier says that this call did nothing, and that the unknown outcome is an earlier one's.
	Earlier bool
}

func (e *UnknownOutcomeError) Error() string {
	subject, reason := "run "+e.ID, ""
	if e.Campaign != "" {
		subject = "the call to campaign " + e.Campaign
	}
	if e.Earlier {
		reason = "an earlier request may still be accepted, and this one failed: "
	}
	return fmt.Sprintf("the outcome of %s is not known yet: %s%v", subject, reason, e.Cause)
}

// Is matches what the cause does. The cause is not unwrapped, so that it is never taken for a refusal.
func (e *UnknownOutcomeError) Is(target error) bool { return errors.Is(e.Cause, target) }

// answerError is a gateway's own words, with their kind.
type answerError struct {
	kind    error
	message string
}

func (e *answerError) Error() string { return e.message }
func (e *answerError) Unwrap() error { return e.kind }

func refusedError(refusal *api.Refusal) *RefusedError {
	return &RefusedError{refusal.Quota, time.Duration(refusal.RetryAfterMs) * time.Millisecond, refusal.Detail}
}

func errorOfCode(code connect.Code, message string) error {
	kinds := map[connect.Code]error{
		connect.CodeNotFound:         ErrNotFound,
		connect.CodeInvalidArgument:  ErrInvalid,
		connect.CodeAlreadyExists:    ErrInvalid,
		connect.CodeOutOfRange:       ErrInvalid,
		connect.CodePermissionDenied: ErrDenied,
		connect.CodeUnauthenticated:  ErrUnknownToken,
		connect.CodeUnavailable:      ErrUnavailable,
		connect.CodeCanceled:         ErrUnavailable,
		connect.CodeDeadlineExceeded: ErrUnavailable,
	}
	return &answerError{kinds[code], message}
}

// translate turns Connect's errors into this package's. Whatever no gateway said is a failure to reach one.
func translate(err error) error {
	failure, ok := errors.AsType[*connect.Error](err)
	switch {
	case !ok:
		return err
	case !connect.IsWireError(err) && failure.Code() == connect.CodeUnimplemented: // another gateway may have the call
		return fmt.Errorf("%w: the gateway lacks this call, so it may have an older version: %w", ErrUnavailable, failure.Unwrap())
	case !connect.IsWireError(err):
		return fmt.Errorf("%w: %w", ErrUnavailable, failure.Unwrap())
	}
	if failure.Code() == connect.CodeFailedPrecondition && failure.Meta().Get(api.HistoryHeader) != "" {
		return &answerError{ErrHistoryChanged, failure.Message()}
	}
	for _, detail := range failure.Details() {
		if value, _ := detail.Value(); value != nil {
			if refusal, ok := value.(*api.Refusal); ok {
				return refusedError(refusal)
			}
		}
	}
	return errorOfCode(failure.Code(), failure.Message())
}
