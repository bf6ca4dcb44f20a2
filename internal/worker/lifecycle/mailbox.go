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

func (k socket) Poll(mailbox string) ([]byte, bool, error) {
	return k.Branch.Poll(judge{k.session}, mailbox)
}
