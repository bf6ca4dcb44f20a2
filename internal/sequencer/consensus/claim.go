package consensus

import "go.etcd.io/raft/v3/raftpb"

// claims are the indexes after Last that the leader's owner has used in entries which it has yet to propose.
// A change of membership would take the first of them, so it waits, and no more are claimed meanwhile.
type claims struct {
	count uint64
	// The change that waits, and the index of the membership for which it was asked.
	change     *raftpb.ConfChange
	membership uint64
}

// Next returns the index that Claim would keep.
func (n *Node) Next() uint64 { return n.last + n.claims.count + 1 }

// CanClaim reports whether Claim may be called.
func (n *Node) CanClaim() bool { return n.CanPropose() && n.claims.change == nil }

// Claim keeps an index for a later Propose, until the term ends. Proposals use the claims in order.
func (n *Node) Claim() { n.claims.count++ }

// useClaim follows a proposal.
func (n *Node) useClaim() {
	if n.claims.count > 1 {
		n.claims.count--
		return
	}
	last := n.claims
	n.claims = claims{}
	if last.change != nil && last.membership == n.Membership().GetIndex() {
		_ = n.raft.ProposeConfChange(last.change) // whoever wants it asks until it is made
	}
}
