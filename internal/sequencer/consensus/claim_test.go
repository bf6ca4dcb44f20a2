package consensus

import (
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

func TestAChangeOfMembershipWaitsForClaimedIndexes(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.awaitCommits()
	c.writing = false
	n := c.leader().node
	last := n.Last()
	n.Claim()
	n.Claim()
	if err := n.Add(&pb.Member{Name: "new", Address: "new"}); err != nil || n.Last() != last || n.CanClaim() {
		c.fatalf("with two indexes claimed, adding gave %v, and the log grew by %d", err, n.Last()-last)
	}
	n.Propose([]byte("first"))
	n.Propose([]byte("second"))
	c.await("the change", time.Second, func() bool { return n.Membership().Index == last+3 })
	if !n.CanClaim() || n.Next() != n.Last()+1 {
		c.fatalf("the next index is %d", n.Next())
	}
}

func TestClaimsEndWithTheTerm(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.awaitCommits()
	c.writing = false
	leader := c.leader()
	leader.node.Claim()
	c.isolate(leader)
	c.await("it to step down", 5*time.Second, func() bool { return !leader.node.CanPropose() })
	if n := leader.node; n.Next() != n.Last()+1 {
		c.fatalf("the next index is %d", n.Next())
	}
}
