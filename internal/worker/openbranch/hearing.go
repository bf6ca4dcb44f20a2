package openbranch

import (
	"errors"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
)

// A caller that missed the news of a conflict, and asks to commit again, must not land what is left of its work.

// hearing is how a caller heard of the latest conflict.
type hearing struct {
	confirmed bool               // it said so, and was not only sent a reply
	due       bool               // the run is yet to learn of it
	before    lifecycle.Activity // up to then
}

// confirm takes a caller's word that it has had the answer to a request to commit.
func (b *Branch) confirm(call string, reply *api.BranchReply) error {
	asked := b.commits[call]
	if asked == nil || !asked.lost {
		return errors.New(`"heard" is for a call that was answered with a conflict`)
	}
	if reply.Conflict = (&api.BranchConflict{}); asked.answer == nil || asked.answer == b.conflict {
		b.hear(true)
	}
	return nil
}

func (b *Branch) hear(confirmed bool) {
	if b.untold {
		b.untold, b.hearing = false, hearing{confirmed: confirmed, due: true}
		b.notify()
	}
}

// passOnHearing tells the run that its conflict has been heard. No command starts until it has.
func (b *Branch) passOnHearing(l *link) {
	conflict, before := b.conflict, lifecycle.Activity{}
	b.unlocked(func() {
		l.open.Heard(conflict)
		before = l.open.Activity()
	})
	b.hearing.due, b.hearing.before = false, before
	b.notify()
}

// mayBeRepaired reports whether anyone who knows of the latest conflict can have worked since. A command that was
// running already can have.
func (b *Branch) mayBeRepaired(l *link) bool {
	if b.untold || !b.unrepaired {
		return !b.untold
	}
	var now lifecycle.Activity
	b.unlocked(func() { now = l.open.Activity() })
	if b.conflict.Restarted {
		return b.hearing.confirmed && now.Looks > b.hearing.before.Looks
	}
	return b.hearing.confirmed || now.Refreshes > b.hearing.before.Refreshes
}
