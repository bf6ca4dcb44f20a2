package branch

import (
	"bytes"
	"slices"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// A Tally lists increments and sends. Unlike its writes, those of a check would add up if it ran again.
type Tally []*pb.Mutation

// Withdraw takes back what an earlier pass of the check added and sent. It comes before the check has changed anything.
func (c *Checkout) Withdraw(earlier Tally) error {
	d := &c.branch.data
	return c.branch.do(nil, "check out", ".", func() error {
		for _, m := range earlier {
			if m.Op == pb.Mutation_SEND {
				d.cancelSend(m)
			} else if err := d.addToCounter(m.Key, -m.Amount); err != nil {
				return err
			}
		}
		c.amounts = map[*pb.Mutation]int64{}
		for _, m := range d.mutations {
			c.amounts[m] = m.Amount
		}
		return nil
	})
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

// Tally returns what the check has added and sent since Withdraw.
func (c *Checkout) Tally() (tally Tally, err error) {
	err = c.branch.do(nil, "list the changes in", ".", func() error {
		for _, m := range c.branch.data.mutations {
			before, inherited := c.amounts[m]
			if m.Key != "" && (m.Op == pb.Mutation_SEND && !inherited || m.Op == pb.Mutation_ADD_COUNTER && m.Amount != before) {
				tally = append(tally, &pb.Mutation{Op: m.Op, Key: m.Key, Value: m.Value, Amount: m.Amount - before})
			}
		}
		return nil
	})
	return tally, err
}
