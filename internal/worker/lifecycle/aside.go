package lifecycle

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/history/nested"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// keepAside stores the work that is only in a stash, a side branch or the like, as the kept changes of a run of its own.
// The receipt then names that. A run does not go on without it.
func (s *session) keepAside() error {
	if s.repository == nil || s.applying() != nil {
		return nil
	}
	defer s.watch.pause()()
	loan := loan{share: s.host.Memory.For(s.spec.Tenant)}
	defer loan.repay()
	var total int64
	kept, places, err := nested.Aside(s.ctx, s.branch, s.repository, s.outside.experiments, func(size int64) error {
		if err := limits.Check("the size of the changes to keep", total+size, keptBytes); err != nil {
			return err
		}
		total += size
		return loan.take(size)
	})
	if s.aside.Store(""); len(places) == 0 || err != nil {
		return err
	}
	w, err := (&Run{host: s.host, spec: s.spec}).encodeWork(kept, branch.Ignored{})
	if err != nil {
		return err
	}
	where := strings.Join(s.shown(places), ", ")
	id := "aside-" + s.snapshotIDs.next()
	receipt := &api.Receipt{
		Outcome: api.Aborted, Reason: api.ReasonNestedEdit, Fork: w.fork,
		Detail: fmt.Sprintf("It keeps what run %s left in %s, for `branchyard diff` and `apply --repair`.", s.spec.Id, where),
	}
	if _, err := s.storeInHolder(id, receipt, w.encoded); err != nil {
		const why = "Some changes are only in %s, and could not be kept (%v). So nothing was committed."
		return cmp.Or[error](context.Cause(s.ctx), &ending{outcome: api.Aborted, reason: api.ReasonNestedEdit, keeps: true, detail: fmt.Sprintf(why, where, err)})
	}
	note := fmt.Sprintf("work in a stash, a side branch or a scratch clone does not land. What is only in %s is kept for `branchyard diff %s`", where, id)
	s.notice("%s", note)
	s.aside.Store(sentence(errors.New(note)))
	return nil
}
