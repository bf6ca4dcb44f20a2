package branch

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"syscall"
	"unicode/utf8"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/workspace/access"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A mailbox is listed messagePage messages at a time, and each counts for a little more than its bytes.
const messagePage, messageOverhead = 128, 32

// maxAwaited bounds the memory that an agent can take by waiting on mailboxes, which no quota counts.
const maxAwaited = 1024

var errNoOwner = withErrno(errors.New("there is no such tenant"), syscall.EINVAL)

// openMailbox returns a mailbox's full name. Anyone may send, and only the owner may read.
func (b *Branch) openMailbox(name string, reading bool) (string, error) {
	tenants := b.options.Tenants
	if tenants == nil || strings.HasPrefix(name, api.FullMailbox) {
		tenants = b.world.Settings().Tenants
	}
	fullName, readable := b.rules.Mailbox(tenants, name)
	switch {
	case name == "":
		return "", errEmptyKey
	case fullName == "":
		return "", errNoOwner
	case reading && !readable:
		return "", b.forbid("read the mailbox", name)
	}
	if err := checkKey(access.WithoutOwner(fullName)); err != nil {
		return "", err
	}
	if first, _, _ := strings.Cut(name, "/"); len(fullName) > len(name) && b.data.noteOwn(first) && b.options.UsesMailbox != nil {
		return fullName, b.stored(b.options.UsesMailbox(b.ctx, first))
	}
	return fullName, nil
}

// Send implements agent.Calls.
func (b *Branch) Send(name string, message []byte) error {
	return b.do(nil, "send to", name, func() error {
		fullName, err := b.openMailbox(name, false)
		if err != nil {
			return err
		}
		return b.data.add(mailboxKind, &pb.Mutation{Op: pb.Mutation_SEND, Key: fullName, Value: bytes.Clone(message)})
	})
}

// KeepOwnMailboxes carries over the Effects.OwnMailboxes of changes that were made elsewhere.
func (b *Branch) KeepOwnMailboxes(names []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, name := range names {
		b.data.noteOwn(name)
	}
}

// noteOwn reports whether the name is new, and one that a tenant could have.
func (d *data) noteOwn(name string) bool {
	if d.own[name] || len(name) > limits.NameLength || !utf8.ValidString(name) || len(d.own) == limits.CommitPaths {
		return false
	} else if d.own == nil {
		d.own = map[string]bool{}
	}
	d.own[name] = true
	return true
}

func (d *data) ownNames() []string {
	if d.own == nil {
		return nil
	}
	return slices.Sorted(maps.Keys(d.own))
}

// pending returns the branch's receipt of a mailbox's messages, if any, and its own sends to it. The receipt is listed first.
func (d *data) pending(mailbox string) (receive *pb.Mutation, sends []*pb.Mutation) {
	all := d.byName[mailboxKind+mailbox]
	if len(all) > 0 && all[0].Op == pb.Mutation_RECEIVE {
		return all[0], all[1:]
	}
	return nil, all
}

// takeCommitted notes that the branch has received one more of a mailbox's committed messages.
func (d *data) takeCommitted(mailbox string) (putBack func() bool, err error) {
	receive, _ := d.pending(mailbox)
	if receive == nil {
		receive = &pb.Mutation{Op: pb.Mutation_RECEIVE, Key: mailbox}
		if err := d.add(mailboxKind, receive); err != nil {
			return nil, err
		}
	}
	receive.Amount++
	count := receive.Amount
	return func() bool {
		if current, _ := d.pending(mailbox); current != receive { // all have been dropped
			return true
		} else if receive.Amount != count {
			return false
		}
		receive.Amount--
		d.cancel(mailboxKind+mailbox, func(m *pb.Mutation) bool { return m == receive && m.Amount == 0 })
		return true
	}, nil
}

// takeOwn cancels the branch's oldest send to a mailbox, and returns its message.
func (d *data) takeOwn(mailbox string) (message []byte, putBack func() bool) {
	_, sends := d.pending(mailbox)
	if len(sends) == 0 {
		return nil, nil
	}
	message = sends[0].Value
	d.void(sends[0])
	all := d.byName[mailboxKind+mailbox]
	sends[0] = all[0] // the receipt moves up, if there is one
	d.byName[mailboxKind+mailbox] = all[1:]
	return message, func() bool {
		if d.add(mailboxKind, &pb.Mutation{Op: pb.Mutation_SEND, Key: mailbox, Value: message}) != nil {
			return false
		}
		_, sends := d.pending(mailbox)
		for _, list := range [][]*pb.Mutation{d.mutations, sends} { // it is still the oldest
			send := list[len(list)-1]
			copy(list[1:], list)
			list[0] = send
		}
		return true
	}
}

// unreceived returns up to limit of a snapshot's messages that the branch has not received, after skipping some.
func (b *Branch) unreceived(at Snapshot, mailbox string, skip, limit int) ([][]byte, error) {
	receive, _ := b.data.pending(mailbox)
	messages, _, err := at.Messages(b.ctx, mailbox, int(receive.GetAmount())+skip, limit)
	return messages, b.stored(err)
}

// peek records a read, and then is unreceived at the branch's snapshot.
func (b *Branch) peek(mailbox string, key keys.Key, skip, limit int) ([][]byte, error) {
	if err := b.read(key, mailboxKind+mailbox); err != nil || limit == 0 {
		return nil, err
	}
	return b.unreceived(b.snapshot, mailbox, skip, limit)
}

// Receive implements agent.Calls. Only a receive that finds no committed message conflicts with sends.
func (b *Branch) Receive(name string) (message []byte, found bool, err error) {
	message, putBack, err := b.Take(name)
	return message, putBack != nil, err
}

// Take is Receive for a caller that may fail to pass the message on. putBack is nil if there is none.
// It reports false if that is too late, since a commit can take only the oldest messages, and a later one has been taken.
func (b *Branch) Take(name string) (message []byte, putBack func() bool, err error) {
	err = b.do(nil, "receive from", name, func() error {
		fullName, err := b.openMailbox(name, true)
		if err == nil {
			message, putBack, err = b.receive(fullName)
		}
		return err
	})
	return message, b.locking(putBack), err
}

func (b *Branch) locking(putBack func() bool) func() bool {
	if putBack == nil {
		return nil
	}
	return func() bool {
		b.mu.Lock()
		defer b.mu.Unlock()
		return b.sealed == nil && putBack()
	}
}

func (b *Branch) receive(mailbox string) (message []byte, putBack func() bool, err error) {
	messages, err := b.peek(mailbox, keys.Oldest(mailbox), 0, 1)
	if err == nil && len(messages) == 0 {
		messages, err = b.peek(mailbox, keys.Newest(mailbox), 0, 1)
	}
	if err != nil {
		return nil, nil, err
	} else if len(messages) == 0 {
		message, putBack = b.data.takeOwn(mailbox)
		return message, putBack, nil
	}
	putBack, err = b.data.takeCommitted(mailbox)
	return messages[0], putBack, err
}

// Poll is one step of waiting for a message. It is Take if one is there, at the branch's snapshot or at the head, to
// which the branch then advances. Otherwise it records nothing, so the caller must not tell the agent that it found none.
func (b *Branch) Poll(judge Judge, name string) (message []byte, putBack func() bool, err error) {
	err = b.do(nil, "wait for", name, func() error {
		fullName, err := b.openMailbox(name, true)
		if err != nil {
			return err
		}
		if b.data.awaited == nil {
			b.data.awaited = map[keys.Key]bool{}
		}
		if len(b.data.awaited) < maxAwaited {
			b.data.awaited[keys.Newest(fullName)] = true
		}
		there, err := b.reachMessage(judge, fullName)
		if _, sends := b.data.pending(fullName); err != nil || !there && len(sends) == 0 {
			return err
		} else if !there {
			message, putBack, err = b.receive(fullName)
			return err
		}
		// Recording the read may move the snapshot again, to where another run has taken the message.
		messages, err := b.peek(fullName, keys.Oldest(fullName), 0, 1)
		if len(messages) > 0 {
			message = messages[0]
			putBack, err = b.data.takeCommitted(fullName)
		}
		return err
	})
	return message, b.locking(putBack), err
}

// reachMessage reports whether the snapshot has a message to receive, after advancing it if only the head has one.
func (b *Branch) reachMessage(judge Judge, mailbox string) (bool, error) {
	holds := func(at Snapshot) (bool, error) {
		messages, err := b.unreceived(at, mailbox, 0, 1)
		return len(messages) > 0, err
	}
	if there, err := holds(b.snapshot); there || err != nil {
		return there, err
	}
	head, _, err := judge.Check(b.ctx, b.version, nil)
	if err != nil || head <= b.version {
		return false, b.stored(err)
	}
	if there, err := holds(b.world.At(head)); !there {
		return false, err
	}
	head, stale, err := judge.Check(b.ctx, b.version, b.servedKeys())
	if err == nil {
		stale, err = b.judgeSearches(head, stale)
	}
	switch {
	case err != nil:
		return false, b.fail(err)
	case len(stale) > 0 && b.refreshes:
		b.guard.pinned = true
		return false, errRefreshFirst
	case len(stale) > 0 && b.options.DryRun:
		return false, nil // it never starts again, so it sees no later message
	case len(stale) > 0 && (b.options.Open || b.beganStale):
		b.guard.pinned = true
		return false, errRefreshFirst
	case len(stale) > 0:
		// No version has both that message and what the agent has seen.
		return false, b.fail(&Conflict{stale})
	case head > b.version:
		b.moveTo(head)
	}
	return holds(b.snapshot)
}

// Messages implements agent.Calls.
func (b *Branch) Messages(name string) ([][]byte, error) {
	return call(b, nil, "list mailbox", name, func() ([][]byte, error) {
		fullName, err := b.openMailbox(name, true)
		if err != nil {
			return nil, err
		}
		if _, err := b.peek(fullName, keys.Oldest(fullName), 0, 0); err != nil {
			return nil, err
		}
		var messages [][]byte
		for size, more := int64(0), true; more; {
			page, err := b.peek(fullName, keys.Newest(fullName), len(messages), messagePage)
			for _, message := range page {
				size += int64(len(message)) + messageOverhead
			}
			if err = cmp.Or(err, b.checkReply("the size of the messages listed at once", size)); err != nil {
				return nil, err
			}
			messages, more = append(messages, page...), len(page) == messagePage
		}
		_, sends := b.data.pending(fullName)
		for _, m := range sends {
			messages = append(messages, m.Value)
		}
		return messages, nil
	})
}
