package consensus

import (
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// MaxMembers bounds the group.
const MaxMembers = 9

// ErrNotNow marks a change that may succeed if it is asked for again, perhaps of another node.
var ErrNotNow = errors.New("the group cannot change just now")

// standInID belongs to no member: raftID returns even numbers.
const standInID uint64 = 1

// raftID derives a member's id from its name. A name that returns after its removal
// is to Raft a member with an old disk, which the rejoin rule allows for.
func raftID(name string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(name)) // never fails
	return hash.Sum64()>>3<<1 + 2
}

func newMembership(index uint64, members []*pb.Member) *pb.Membership {
	sorted := slices.SortedFunc(slices.Values(members), func(a, b *pb.Member) int { return strings.Compare(a.Name, b.Name) })
	return &pb.Membership{Index: index, Members: sorted}
}

func memberByID(membership *pb.Membership, id uint64) *pb.Member {
	for _, member := range membership.GetMembers() {
		if raftID(member.Name) == id {
			return member
		}
	}
	return nil
}

func voters(membership *pb.Membership) (names []string) {
	for _, member := range membership.GetMembers() {
		if !member.Learner {
			names = append(names, member.Name)
		}
	}
	return names
}

func confState(membership *pb.Membership) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range membership.GetMembers() {
		if member.Learner {
			state.Learners = append(state.Learners, raftID(member.Name))
		} else {
			state.Voters = append(state.Voters, raftID(member.Name))
		}
	}
	return state
}

// Membership returns the group as of Applied. It is nil while the log is empty.
func (n *Node) Membership() *pb.Membership {
	return n.memberships[len(n.memberships)-1]
}

func (n *Node) newestMembership() *pb.Membership {
	if n.rejoin.heard.GetIndex() > n.Membership().GetIndex() {
		return n.rejoin.heard
	}
	return n.Membership()
}

func (n *Node) membershipAt(index uint64) *pb.Membership {
	at := len(n.memberships) - 1
	for at > 0 && n.memberships[at].Index > index {
		at--
	}
	return n.memberships[at]
}

func (n *Node) loadMemberships() error {
	n.memberships = []*pb.Membership{n.Log.Base().GetMembership()}
	for _, index := range n.Log.MembershipChanges() {
		entries, err := n.Log.Entries(index, index, 0)
		if err != nil {
			return err
		}
		if n.removal.noteEntry(entries[0]); index <= n.applied {
			n.recordChange(entries[0])
		}
	}
	return nil
}

func decodeChange(entry *raftpb.Entry) (*raftpb.ConfChange, *pb.Member) {
	change, member := new(raftpb.ConfChange), new(pb.Member)
	if err := errors.Join(proto.Unmarshal(entry.Data, change), member.UnmarshalVT(change.Context)); err != nil {
		panic(fmt.Sprintf("consensus: entry %d is not a change of membership: %v", entry.GetIndex(), err))
	}
	return change, member
}

// recordChange adds the membership that a committed entry makes, and returns the change in Raft's terms.
func (n *Node) recordChange(entry *raftpb.Entry) *raftpb.ConfChange {
	change, member := decodeChange(entry)
	members := slices.DeleteFunc(slices.Clone(n.Membership().Members), func(m *pb.Member) bool { return m.Name == member.Name })
	if change.GetType() != raftpb.ConfChangeRemoveNode {
		members = append(members, member)
	}
	n.memberships = append(n.memberships, newMembership(entry.GetIndex(), members))
	return change
}

func (n *Node) applyChange(entry *raftpb.Entry) {
	n.raft.ApplyConfChange(n.recordChange(entry))
	// Were the commit index not saved, a restart would bring back a removed member, and wait for its testimony.
	n.disk.dirty = true
	n.meetAll(n.Membership())
	n.Logger.Info("the sequencers' group changed", "voters", voters(n.Membership()), "members", len(n.Membership().Members))
}

// Add proposes a new member, which copies the log as a learner and then becomes a voter.
// The proposal may be lost: ask again until Status shows it.
func (n *Node) Add(member *pb.Member) error {
	switch {
	case member.Name == "" || member.Address == "":
		return errors.New("a new sequencer needs a name and an address")
	case !n.CanPropose():
		return ErrNotNow
	case memberByID(n.Membership(), raftID(member.Name)) != nil:
		return nil
	case len(n.Membership().Members) >= MaxMembers:
		return fmt.Errorf("there are %d sequencers already, and no more are allowed", MaxMembers)
	}
	return n.proposeChange(raftpb.ConfChangeAddLearnerNode, &pb.Member{Name: member.Name, Address: member.Address, Learner: true})
}

// Remove proposes that a member leave, once those that stay have caught up. The proposal may be lost: ask again until Status shows it.
// A leader that is asked to remove itself hands over instead.
func (n *Node) Remove(name string) error {
	if !n.CanPropose() {
		return ErrNotNow
	}
	member := memberByID(n.Membership(), raftID(name))
	if member == nil {
		return nil
	}
	staying := slices.DeleteFunc(voters(n.Membership()), func(voter string) bool { return voter == name })
	live := slices.DeleteFunc(slices.Clone(staying), func(voter string) bool { return voter != n.Self.Name && !n.inTouch(raftID(voter)) })
	if len(live) <= len(staying)/2 {
		return fmt.Errorf("removing %s would stop commits: of the %d voters left, %d are up", name, len(staying), len(live))
	}
	if !n.readyToRemove(member) {
		return ErrNotNow
	}
	if name == n.Self.Name {
		n.handOver()
		return ErrNotNow
	}
	return n.proposeChange(raftpb.ConfChangeRemoveNode, &pb.Member{Name: name})
}

// promoteLearners makes a voter of a learner that has nearly all of the log.
func (n *Node) promoteLearners() {
	var ready *pb.Member
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.IsLearner && progress.State == tracker.StateReplicate && progress.Match+maxInflight >= n.applied && n.inTouch(id) && n.keepsUp(n.peer(id), progress.Match) {
			ready = memberByID(n.Membership(), id)
		}
	})
	if ready != nil && n.CanPropose() {
		_ = n.proposeChange(raftpb.ConfChangeAddNode, &pb.Member{Name: ready.Name, Address: ready.Address}) // tried again soon
	}
}

// proposeChange relies on Raft to turn the proposal into an empty entry while an earlier change is not yet applied.
func (n *Node) proposeChange(kind raftpb.ConfChangeType, member *pb.Member) error {
	encoded, err := member.MarshalVT()
	if err != nil {
		return err
	}
	change := &raftpb.ConfChange{Type: kind.Enum(), NodeId: new(raftID(member.Name)), Context: encoded}
	if n.claims.count > 0 {
		n.claims.change, n.claims.membership = change, n.Membership().GetIndex()
		return nil
	}
	defer n.drain()
	return n.raft.ProposeConfChange(change)
}
