package lifecycle

import (
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/builtin"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// detailLength bounds an ending's detail, which may quote the caller's input.
const detailLength = 32 << 10

// An ending is the error that says how a run ends without a commit.
type ending struct {
	outcome, reason, detail string
	exitCode                int
	conflicts               []*api.Conflict
	// keeps says that the session's branch is to be kept, whatever the reason.
	keeps bool
	// lostRace is as in pb.Finish.
	lostRace bool
	// failure is set if a check has failed, and may yet be handed back.
	failure *failure
}

func (e *ending) Error() string { return e.detail }

var (
	errKilled = &ending{outcome: api.Killed, reason: api.ReasonKill,
		detail: "It was killed on request. Nothing that it did was kept."}
	errOutOfMemory = &ending{outcome: api.Killed, reason: api.ReasonMemoryLimit,
		detail: "It passed its memory limit, or its tenant's runs together passed their share of its worker's memory. The operator can raise the limit with `branchyard tenant set`."}
	errEvicted = &ending{outcome: api.Killed, reason: api.ReasonMemoryLimit,
		detail: "Its worker was short of memory, its tenant held the most there for its weight, and this was the tenant's largest run. Run fewer at once, or add workers."}
)

// lostProcess is for an agent that exits 0 though one of its processes was killed, as a pipeline's first step may be unnoticed.
func lostProcess() *ending {
	return &ending{outcome: api.Killed, reason: api.ReasonMemoryLimit, keeps: true,
		detail: "One of its processes was killed for memory, so its work may be half done, and nothing was committed. The operator can raise the limit with `branchyard tenant set`."}
}

func timedOut(limit time.Duration) *ending {
	return &ending{outcome: api.Killed, reason: api.ReasonTimeLimit,
		detail: fmt.Sprintf("An attempt ran for its whole time limit of %v. Use --timeout to allow more.", limit)}
}

func exited(code int) *ending {
	return &ending{outcome: api.Aborted, reason: api.ReasonExit, exitCode: code,
		detail: fmt.Sprintf("The agent exited with code %d, so nothing was committed.", code)}
}

// broken is the ending for an error that is not the agent's doing.
func broken(err error) *ending {
	return &ending{outcome: api.Killed, reason: api.ReasonWorkerLost,
		detail: sentence(fmt.Errorf("the worker could not go on: %w", err)) + " It is safe to run it again."}
}

// endingOf returns the ending that an error stands for, or else the fallback.
func endingOf(err error, fallback *ending) *ending {
	if e, ok := errors.AsType[*ending](err); ok {
		return e
	}
	switch {
	case errors.Is(err, branch.ErrReadQuota):
		return &ending{outcome: api.Aborted, reason: api.ReasonReadQuota, detail: sentence(err) +
			" Explore with `branchyard run --dry-run`, which has no quota, and land the result with `branchyard apply`."}
	case errors.Is(err, branch.ErrForbidden):
		return &ending{outcome: api.Aborted, reason: api.ReasonForbidden, detail: sentence(err)}
	case errors.Is(err, builtin.ErrAlreadyDone):
		return &ending{outcome: api.Aborted, reason: api.ReasonAlreadyDone, detail: sentence(err)}
	case errors.Is(err, limits.ErrExceeded):
		return &ending{outcome: api.Aborted, reason: api.ReasonLimit, detail: sentence(err)}
	}
	return fallback
}

// sentence words an error for a receipt.
func sentence(err error) string {
	text := strings.ToValidUTF8(err.Error(), "\ufffd")
	first, size := utf8.DecodeRuneInString(text)
	return string(unicode.ToUpper(first)) + strings.TrimSuffix(text[size:], ".") + "."
}
