package sequencer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/identity"
	"github.com/branchyard/branchyard/internal/cluster/rpc"
	"github.com/branchyard/branchyard/internal/sequencer/consensus"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Group asks one sequencer about the Raft group, or for a change. It does not wait for the change: AddVoter and RemoveVoter do.
var Group = rpc.Method[pb.GroupRequest, pb.GroupStatus]{ID: 12, Name: "raft.group", From: []string{identity.Operator}}

const (
	groupPoll    = 100 * time.Millisecond
	groupTimeout = time.Second
)

// AddVoter adds a sequencer to the group of those at addresses, and waits until it has caught up and votes.
// The new sequencer must be running, without Bootstrap.
func AddVoter(ctx context.Context, peers *rpc.Pool, addresses []string, name, address string) error {
	return changeGroup(ctx, peers, addresses, &pb.GroupRequest{Add: &pb.Member{Name: name, Address: address}}, func(members []*pb.Member) bool {
		return slices.ContainsFunc(members, func(m *pb.Member) bool { return m.Name == name && !m.Learner })
	})
}

// RemoveVoter takes a sequencer, running or not, out of the group. It refuses if no majority would be left running,
// and waits until a majority of those that stay has caught up and knows of it.
func RemoveVoter(ctx context.Context, peers *rpc.Pool, addresses []string, name string) error {
	return changeGroup(ctx, peers, addresses, &pb.GroupRequest{Remove: name}, func(members []*pb.Member) bool {
		return !slices.ContainsFunc(members, func(m *pb.Member) bool { return m.Name == name })
	})
}

func changeGroup(ctx context.Context, peers *rpc.Pool, addresses []string, request *pb.GroupRequest, done func([]*pb.Member) bool) error {
	if len(addresses) == 0 {
		return errors.New("no sequencer's address is known")
	}
	for try, address := 0, addresses[0]; ; try++ {
		callCtx, cancel := context.WithTimeout(ctx, groupTimeout)
		status, err := Group.Call(callCtx, peers.To(address), request)
		cancel()
		if refusal, ok := errors.AsType[rpc.RemoteError](err); ok {
			return refusal
		}
		if status.GetLeaderAddress() == address && done(status.Membership.GetMembers()) && knownToMajority(ctx, peers, status.Membership) {
			return nil
		}
		if index := status.GetMembership().GetIndex(); index > request.MembershipIndex {
			request = request.CloneVT()
			request.MembershipIndex = index
		}
		if address = status.GetLeaderAddress(); address == "" {
			address = addresses[try%len(addresses)]
		}
		select {
		case <-time.After(groupPoll):
		case <-ctx.Done():
			return fmt.Errorf("the sequencers' group has not changed yet: %w", errors.Join(ctx.Err(), err))
		}
	}
}

// knownToMajority reports whether most of a membership's voters have it on their disks. One that has not would wait for a removed voter after a restart.
func knownToMajority(ctx context.Context, peers *rpc.Pool, membership *pb.Membership) bool {
	voters, knowing := 0, 0
	for _, member := range membership.Members {
		if member.Learner {
			continue
		}
		callCtx, cancel := context.WithTimeout(ctx, groupTimeout)
		status, _ := Group.Call(callCtx, peers.To(member.Address), &pb.GroupRequest{})
		cancel()
		if voters++; status.GetMembership().GetIndex() >= membership.Index {
			knowing++
		}
	}
	return knowing > voters/2
}

func (p *process) serveGroup(_ context.Context, request *pb.GroupRequest) (*pb.GroupStatus, error) {
	type answer struct {
		status *pb.GroupStatus
		err    error
	}
	a, err := ask(p, func() (a answer) {
		switch group := p.core.group; {
		case request.TrustDisk:
			group.TrustDisk()
		case request.MembershipIndex != group.Membership().GetIndex():
		case request.Add != nil:
			a.err = group.Add(request.Add)
		case request.Remove != "":
			a.err = group.Remove(request.Remove)
		}
		// The log has the addresses with which members joined, and the settings those that they have now.
		a.status = p.core.group.Status().CloneVT()
		for _, member := range a.status.Membership.GetMembers() {
			for _, seed := range p.core.config.Seeds {
				if seed.Name == member.Name {
					member.Address = seed.Address
				}
			}
		}
		return a
	})
	if err != nil {
		return &pb.GroupStatus{Stall: err.Error()}, nil //nolint:nilerr // not a refusal: the caller should ask another sequencer
	}
	if errors.Is(a.err, consensus.ErrNotNow) {
		return a.status, nil
	}
	return a.status, a.err
}
