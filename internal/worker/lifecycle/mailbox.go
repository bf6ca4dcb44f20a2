package lifecycle

import (
	"context"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// announceMailbox keeps a name for the run's tenant, should a tenant of that name be made before the run commits.
func (r *Run) announceMailbox(ctx context.Context, name string) error {
	r.mailboxes.Store(name, true)
	_, err := r.call(ctx, &pb.Request{Call: &pb.Request_Check{Check: &pb.Check{OwnMailboxes: []string{name}}}})
	return err
}

// UsesMailbox reports whether the run has announced a name.
func (r *Run) UsesMailbox(name string) bool {
	_, used := r.mailboxes.Load(name)
	return used
}

func (k socket) Take(mailbox string, polling bool) ([]byte, func(), error) {
	take := k.Branch.Take
	if polling {
		take = func(name string) ([]byte, func() bool, error) { return k.Poll(judge{k.session}, name) }
	}
	message, putBack, err := take(mailbox)
	if putBack == nil {
		return nil, nil, err
	}
	return message, func() {
		if !putBack() {
			k.session.unheard.Store(true)
		}
	}, nil
}

func (k socket) MayNotHaveHeard() { k.session.unheard.Store(true) }
