package sim

import (
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/branchyard/branchyard/internal/sequencer/consensus"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/worker/builtin"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Bug is a mistake that the simulator can plant, from its own side of the real code's ports. The zero Bug is none.
type Bug string

// The bugs.
const (
	// AcknowledgeBeforeSync has each sync of a sequencer's log take effect only at the next.
	AcknowledgeBeforeSync Bug = "acknowledging before the sync"
	// ReadPastApplied has a store that is behind answer with what it has.
	ReadPastApplied Bug = "reading past a replica's applied position"
	// IgnoreListings leaves directory listings out of validation.
	IgnoreListings Bug = "ignoring listings"
	// UnfencedWorker lets a worker commit a run that the cluster has ended without it.
	UnfencedWorker Bug = "an unfenced worker"
	// UnfencedRestart lets a lost worker commit a run that has started again on another.
	UnfencedRestart Bug = "a lost worker that commits a restarted run"
	// UnreadFamilyMarker leaves the marker of a snapshot's family out of validation.
	UnreadFamilyMarker Bug = "landing a snapshot without validating its marker"
	// VoteAfterRestore has a restarted sequencer vote at once.
	VoteAfterRestore Bug = "voting straight after a restore"
	// UnfencedOrders has gateways leave the fence off an operator's calls.
	UnfencedOrders Bug = "applying an operator's call late"
	// LateFirstHeartbeat lets any first heartbeat displace whoever has the name.
	LateFirstHeartbeat Bug = "applying a first heartbeat late"
	// ProofsOutliveSetAside has a store keep its incarnation when it sets its data aside.
	ProofsOutliveSetAside Bug = "proofs that outlive setting data aside"
	// ProofsOutliveDamage has it keep its incarnation when it finds damaged pieces.
	ProofsOutliveDamage Bug = "proofs that outlive damage"
	// ProofsOutliveMove has it keep its incarnation when it drops a shard.
	ProofsOutliveMove Bug = "proofs that outlive a move"
	// CopyOutlivesDrop has a copy go on from its page after its shard was dropped and given back.
	CopyOutlivesDrop Bug = "a copy that outlives a drop"
	// LeaverCountsForStayer has a voter that is being removed make up for one that stays.
	LeaverCountsForStayer Bug = "removing a voter before the others have caught up"
	// PositionBeforeKeys has a call screened at a position whose keys the index lacks. An index would do that if it
	// published the position first, and so would a thread that read it after its lookups.
	PositionBeforeKeys Bug = "screening at a position that the index has not reached"
)

func (b Bug) sequencerDisk(fs vfs.FS) vfs.FS {
	if b == AcknowledgeBeforeSync {
		return lateFS{fs}
	}
	return fs
}

func (b Bug) unfence(request *pb.Request) *pb.Request {
	if b == UnfencedOrders {
		request.Fence = nil
	}
	return request
}

func (b Bug) displace(request *pb.Request, a *auditor) {
	if beat := request.GetHeartbeat(); b == LateFirstHeartbeat && beat != nil {
		beat.Replaces = a.registered[beat.Node.Name].incarnation
	}
}

// forge repeats the leaver's answers to the leader in the stayer's name, until the removal is applied.
func (r *removal) forge(from, to *sequencerNode, envelope consensus.Envelope) {
	switch {
	case to != r.leader:
	case from == r.stayer:
		if r.stamp = envelope.Stamp; len(envelope.Messages) > 0 {
			r.stayerID = envelope.Messages[0].From
		}
	case from == r.leaver && r.asked && r.stayerID != nil && slices.ContainsFunc(to.core.Group().Membership().GetMembers(), from.is):
		forged := consensus.Envelope{Stamp: r.stamp.CloneVT()}
		forged.Stamp.ToRound = envelope.Stamp.ToRound
		for _, message := range envelope.Messages {
			message = proto.CloneOf(message)
			message.From, forged.Messages = r.stayerID, append(forged.Messages, message)
		}
		to.core.Group().Receive(forged)
	}
}

type lateFS struct{ vfs.FS }

func (fs lateFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return lateFile{file}, err
}

// lateFile syncs before each write instead of after it.
type lateFile struct{ vfs.File }

func (f lateFile) SyncData() error { return nil }

func (f lateFile) Write(data []byte) (int, error) {
	if err := f.Sync(); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

// rewind moves a lookup back to what the replica has applied, and reports whether it did.
func (b Bug) rewind(request any, r *replica.Replica) bool {
	lookup, ok := request.(*pb.LookupRequest)
	if b != ReadPastApplied || !ok {
		return false
	}
	for _, shard := range r.Progress() {
		lookup.Version = min(lookup.Version, shard.AppliedVersion)
	}
	return true
}

// tamper wraps a worker's calls to the sequencer.
func (b Bug) tamper(node string, request *pb.Request, a *auditor, sequence func(*pb.Request) (*pb.Response, error)) (*pb.Response, error) {
	submit := request.GetSubmit()
	if b == IgnoreListings && submit != nil {
		request = request.CloneVT()
		commit := request.GetSubmit().Commit
		commit.Reads = slices.DeleteFunc(commit.Reads, func(key keys.Key) bool { return key == keys.Names("queue") || key == keys.Names("cells") })
	}
	if b == UnreadFamilyMarker && submit != nil {
		request = request.CloneVT()
		commit := request.GetSubmit().Commit
		for _, m := range commit.Mutations {
			if strings.HasPrefix(m.Key, builtin.FamilyMarker("")) {
				commit.Reads = slices.DeleteFunc(commit.Reads, func(key keys.Key) bool { return key == keys.Context(m.Key) })
			}
		}
	}
	response, err := sequence(request)
	if heir := a.attempts[request.Attempt.GetRun()]; b == UnfencedRestart && heir.GetSerial() > request.Attempt.GetSerial() {
		request = request.CloneVT()
		request.Attempt = heir
		return sequence(request)
	}
	if b != UnfencedWorker || submit == nil || response.GetStatus() != pb.Response_ENDED || response.Receipt != nil {
		return response, err
	}
	request = request.CloneVT()
	accept := &pb.Accept{Run: request.Attempt.Run, Node: node, Incarnation: request.Attempt.Incarnation, AbsentAtIndex: math.MaxUint64}
	if response, err = sequence(&pb.Request{Call: &pb.Request_Accept{Accept: accept}}); response.GetStart() == nil {
		return response, err
	}
	request.Attempt.Serial, request.Attempt.Number = response.Start.Serial, 1
	return sequence(request)
}
