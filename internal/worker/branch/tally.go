package branch

import (
	"bytes"
	"errors"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A Tally lists increments, sends and receives. Unlike its writes, those of a check would add up if it ran again.
type Tally []tallied

type tallied struct {
	*pb.Mutation
	// upTo is how many of the mailbox's committed messages the run had taken after a receive.
	upTo int64
}

// ErrReceived means that a check's messages cannot be put back for it in their order.
var ErrReceived = errors.New("it took a message that its own run had sent, or a later check has received from the same mailbox")

// Withdraw takes back what an earlier pass of the check added, sent and received. It comes before the check has changed anything.
func (c *Checkout) Withdraw(earlier Tally) error {
	d := &c.branch.data
	return c.branch.do(nil, "check out", ".", func() (err error) {
		for _, m := range earlier {
			switch m.Op {
			case pb.Mutation_SEND:
				d.cancelSend(m.Mutation)
			case pb.Mutation_RECEIVE:
				err = d.cancelReceive(m)
			default:
				err = d.addToCounter(m.Key, -m.Amount)
			}
			if err != nil {
				return err
			}
		}
		c.amounts = map[*pb.Mutation]int64{}
		for _, m := range d.mutations {
			if m.Key != "" {
				c.amounts[m] = m.Amount
			}
		}
		return nil
	})
}

// cancelReceive puts back the last messages that the run has taken from a mailbox, if they are those of a tally.
func (d *data) cancelReceive(taken tallied) error {
	receive, _ := d.pending(taken.Key)
	if receive == nil || receive.Amount != taken.upTo {
		return ErrReceived
	}
	receive.Amount -= taken.Amount
	d.cancel(mailboxKind+taken.Key, func(m *pb.Mutation) bool { return m == receive && m.Amount == 0 })
	return nil
}

// cancelSend drops the last send that equals one, unless that has been received.
func (d *data) cancelSend(like *pb.Mutation) {
	_, sends := d.pending(like.Key)
	for _, send := range slices.Backward(sends) {
		if bytes.Equal(send.Value, like.Value) {
			d.cancel(mailboxKind+like.Key, func(m *pb.Mutation) bool { return m == send })
			return
		}
	}
}

// Tally returns what the check has added, sent and received since Withdraw.
func (c *Checkout) Tally() (tally Tally, err error) {
	err = c.branch.do(nil, "list the changes in", ".", func() error {
		for _, m := range c.branch.data.mutations {
			before, inherited := c.amounts[m]
			counts := m.Op == pb.Mutation_ADD_COUNTER || m.Op == pb.Mutation_RECEIVE
			if m.Key != "" && (m.Op == pb.Mutation_SEND && !inherited || counts && m.Amount != before) {
				tally = append(tally, tallied{&pb.Mutation{Op: m.Op, Key: m.Key, Value: m.Value, Amount: m.Amount - before}, m.Amount})
			}
		}
		for m := range c.amounts {
			if m.Op == pb.Mutation_SEND && m.Key == "" { // it was taken, and no mailbox has it
				tally = append(tally, tallied{Mutation: &pb.Mutation{Op: pb.Mutation_RECEIVE}})
			}
		}
		return nil
	})
	return tally, err
}
