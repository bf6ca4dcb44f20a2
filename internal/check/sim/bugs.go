package sim

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/gateway/queue"
	"github.com/branchyard/branchyard/internal/sequencer/consensus"
	"github.com/branchyard/branchyard/internal/store/replica"
	"github.com/branchyard/branchyard/internal/worker/lifecycle"
	"github.com/branchyard/branchyard/internal/workspace/access"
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
	// UnreadQueueToken has a scheduler trust the token that it last saw, and so never learn that it was replaced.
	UnreadQueueToken Bug = "a scheduler that does not read its token"
	// LiveCountsAsLanded has a new scheduler take a run that is live for one that has committed.
	LiveCountsAsLanded Bug = "taking a live run for one that has landed"
	// BackupOfSavedOutcomes has a backup copy the queue as it was last saved.
	BackupOfSavedOutcomes Bug = "backing up only the outcomes that were saved"
	// TrustedSnapshot has a run from a snapshot take the reads that it inherits to be current.
	TrustedSnapshot Bug = "trusting a snapshot's reads"
	// UntoldChanges has a store tell a cache how far it has come, and not what changed on the way.
	UntoldChanges Bug = "a cache that is not told of changes"
	// IgnoreSearches leaves searches out of validation.
	IgnoreSearches Bug = "ignoring searches"
	// IgnoreCheckReads leaves the files that a check reads out of validation.
	IgnoreCheckReads Bug = "ignoring a check's reads"
	// UncheckedPassenger has a batch's check lack the last run's changes.
	UncheckedPassenger Bug = "a run that lands in a batch without being checked"
	// MoveWithoutWork leaves the work that an open branch has set aside on the worker that it leaves.
	MoveWithoutWork Bug = "a move leaves out the work that was set aside"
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

func (b Bug) lookup(r *replica.Replica, request *pb.LookupRequest) (*pb.LookupReply, error) {
	reply, err := r.Lookup(request)
	if changes := reply.GetChanges(); b == UntoldChanges && changes != nil {
		changes.Tags = nil
	}
	return reply, err
}

const queueTokens = keys.QueuePrefix + "token/"

// cacheToken takes an entry that a gateway has read for its queue, and returns the one that the queue is given.
func (b Bug) cacheToken(cache map[string]*pb.Entry, key string, read *pb.Entry) *pb.Entry {
	if b != UnreadQueueToken || !strings.HasPrefix(key, queueTokens) {
		return read
	}
	cache[key] = cmp.Or(cache[key], read)
	return cache[key]
}

func (b Bug) noteTokens(cache map[string]*pb.Entry, commit *pb.Commit) {
	for _, m := range commit.Mutations {
		if b == UnreadQueueToken && strings.HasPrefix(m.Key, queueTokens) {
			cache[m.Key] = &pb.Entry{Kind: pb.Entry_VALUE, Content: m.Value}
		}
	}
}

func (b Bug) found(run queue.Found) queue.Found {
	if b == LiveCountsAsLanded && run.Receipt == nil {
		run.Receipt, run.Head = &api.Receipt{Outcome: api.Committed}, math.MaxUint64
	}
	if b == BackupOfSavedOutcomes {
		run.Head = math.MaxUint64
	}
	return run
}

// forget returns a worker's call without the reads that the bug leaves out.
func (b Bug) forget(request *pb.Request) *pb.Request {
	switch submit := request.GetSubmit(); {
	case b == TrustedSnapshot && request.GetCheck() != nil && strings.HasPrefix(request.Attempt.GetRun(), "family"):
		request = request.CloneVT()
		request.GetCheck().Keys = nil
	case b == IgnoreSearches && submit != nil:
		request = request.CloneVT()
		request.GetSubmit().Commit.Searches, request.GetSubmit().Searched = nil, nil
	case b == IgnoreCheckReads && submit != nil && request.Tenant == checkedTenant:
		request = request.CloneVT()
		commit := request.GetSubmit().Commit
		commit.Reads = slices.DeleteFunc(commit.Reads, func(key keys.Key) bool { return key == keys.File(toolLog) })
	}
	return request
}

// tamper wraps a worker's calls to the sequencer.
func (b Bug) tamper(node string, request *pb.Request, a *auditor, sequence func(*pb.Request) (*pb.Response, error)) (*pb.Response, error) {
	request = b.forget(request)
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
			if strings.HasPrefix(m.Key, access.FamilyMarker("")) {
				commit.Reads = slices.DeleteFunc(commit.Reads, func(key keys.Key) bool { return key == keys.Context(m.Key) })
			}
		}
	}
	response, err := sequence(request)
	if passengers := response.GetAhead().GetPassengers(); b == UncheckedPassenger && len(passengers) > 0 {
		passengers[len(passengers)-1].Mutations = nil
	}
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

func (b Bug) tamperWithMove(parcel *lifecycle.Parcel) *lifecycle.Parcel {
	if b != MoveWithoutWork {
		return parcel
	}
	moving := new(pb.MovingRun)
	if state, _ := parcel.State(0); moving.UnmarshalVT(state) != nil { // it is more than one piece
		return parcel
	}
	moving.Work = nil
	state, _ := moving.MarshalVT() // it has no field that can fail
	return &lifecycle.Parcel{State: lifecycle.PiecesOf(state), Scratch: parcel.Scratch}
}
