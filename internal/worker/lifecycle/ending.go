package lifecycle

import (
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/builtin"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// keptBytes bounds the changes that a run keeps, which are held in memory to store and to apply.
	keptBytes = 256 << 20
	// detailLength bounds its detail, which may quote the caller's input.
	detailLength = 32 << 10
)

// An ending is the error that says how a run ends without a commit.
type ending struct {
	outcome, reason, detail string
	exitCode                int
	conflicts               []*api.Conflict
	kept                    []byte
	ignored                 branch.Ignored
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

func (r *Run) applyHint() string {
	return fmt.Sprintf("See its changes with `branchyard diff %s`, and land them with `branchyard apply %[1]s`.", r.spec.Id)
}

// salvage keeps the work of a run whose program exited non-zero, that failed a check, or that was closed. It returns err.
func (s *session) salvage(err error) error {
	e, ended := errors.AsType[*ending](err)
	ranProgram := len(s.spec.Command) > 0 && s.applying() == nil // an apply that fails has made only some of its changes
	if !ended || e.reason != api.ReasonCheckFailed && e.reason != api.ReasonClosed && (e.reason != api.ReasonExit || !ranProgram) {
		return err
	}
	s.branch.KeepGoing()
	failure := s.seal()
	if failure == nil && len(s.effects.Mutations) == 0 {
		return e
	} else if failure == nil {
		failure = s.keeping(e)
	}
	if errors.Is(failure, e) {
		e.detail += " " + s.applyHint()
	} else {
		e.detail += " " + sentence(fmt.Errorf("its changes were not kept: %w", failure))
	}
	return e
}

// keepingIfAble is keeping for an ending that stands even if the changes cannot be kept.
func (s *session) keepingIfAble(e *ending) error {
	if s.effects != nil && errors.Is(s.keeping(e), e) {
		e.detail += " " + s.applyHint()
	}
	return e
}

// keeping adds the sealed branch's changes to an ending.
func (s *session) keeping(e *ending) error {
	if s.chunks.Load() > 0 || s.logBulk != nil {
		return errors.New("part of them is in chunks")
	}
	if err := limits.Check("the size of the changes to keep", s.effects.LoggedBytes+s.effects.FileBytes, keptBytes); err != nil {
		return err
	}
	// They are held until the run ends, once as they were read and once encoded.
	if err := s.borrow(2 * (s.effects.LoggedBytes + s.effects.FileBytes)); err != nil {
		return err
	}
	for _, content := range s.effects.Contents {
		if _, err := s.place(nil, storeclient.Upload{Body: content.Mutation.Body, Data: content.Data, Source: content.Source}, true); err != nil {
			return err
		}
	}
	kept, err := (&pb.Kept{
		Format: builtin.KeptFormat, Fork: s.effects.Fork, Mutations: s.effects.Mutations,
		OwnMailboxes: s.effects.OwnMailboxes, Family: s.family.String(),
	}).MarshalVT()
	if err != nil {
		return err
	}
	e.kept, e.ignored = kept, s.effects.Ignored
	return e
}
