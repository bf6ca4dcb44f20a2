package lifecycle

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/worker/history/nested"
	"github.com/branchyard/branchyard/internal/workspace/limits"
)

// outside is what a session knows of the edits in its agent's work trees and clones in its scratch space.
type outside struct {
	// root is the sandbox's, while the agent runs.
	root  atomic.Pointer[string]
	edits []nested.Edit
	err   error
	// unfinished are those that have ended the run, and experiments those that do not.
	unfinished, experiments []nested.Edit
}

// follow is Command.Rooted. The folders go with the sandbox, so they are looked at as the agent exits.
func (o *outside) follow(s *session, root string) (ended func(succeeded bool)) {
	o.root.Store(&root)
	return func(succeeded bool) {
		if o.root.Store(nil); succeeded && s.effects == nil && len(o.edits) == 0 {
			o.edits, o.err = nested.Outside(s.ctx, s.branch, s.repository, root)
		}
	}
}

// check returns the ending of a run whose work is only there, and tells of any experiment that is left behind.
func (o *outside) check(s *session) error {
	edits, err := o.edits, o.err
	if root := o.root.Load(); root != nil {
		edits, err = nested.Outside(s.ctx, s.branch, s.repository, *root)
	}
	o.edits, o.err, o.experiments = nil, nil, nil
	tooLarge := errors.Is(err, limits.ErrExceeded)
	if !tooLarge && (len(edits) == 0 || err != nil) {
		return err
	}
	changed, errChanged := s.branch.ChangedFiles()
	if errChanged != nil || tooLarge && len(changed) == 0 {
		return cmp.Or(errChanged, err)
	} else if tooLarge {
		s.notice("no change in a work tree or clone outside the workspace lands, and there was too much there to look for one")
		return nil
	}
	if o.unfinished = nested.Unfinished(edits, changed, branch.ChangesData(s.branch)); len(o.unfinished) == 0 {
		s.notice("the change to %q does not land, since it is only in %q", edits[0].Path, edits[0].Tree)
		o.experiments = edits
		return nil
	}
	const why = "The change to %q is only in %q, a git work tree or clone outside the workspace, whose files never land. " +
		"So nothing was committed. Merge the change into /workspace, or remove that folder, before exiting."
	first := o.unfinished[0]
	detail := s.Output.secrets.Mask(fmt.Sprintf(why, first.Path, first.Tree))
	return &ending{outcome: api.Aborted, reason: api.ReasonNestedEdit, keeps: true, detail: detail}
}
