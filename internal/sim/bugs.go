package sim

import (
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/branchyard/branchyard/internal/keys"
	"github.com/branchyard/branchyard/internal/pb"
	"github.com/branchyard/branchyard/internal/replica"
)

// Bug is a mistake that the simulator can plant, from its own side of the real code's ports.
type Bug string

// The bugs.
const (
	NoBug Bug = ""
	// AcknowledgeBeforeSync has each sync of a sequencer's log take effect only at the next.
	AcknowledgeBeforeSync Bug = "acknowledging before the sync"
	// ReadPastApplied has a store that is behind answer with what it has.
	ReadPastApplied Bug = "reading past a replica's applied position"
	// IgnoreListings leaves directory listings out of validation.
	IgnoreListings Bug = "ignoring listings"
	// UnfencedWorker lets a worker commit a run that the cluster has ended without it.
	UnfencedWorker Bug = "an unfenced worker"
	// VoteAfterRestore has a restarted sequencer vote at once.
	VoteAfterRestore Bug = "voting straight after a restore"
	// UnfencedOrders has gateways leave the fence off an operator's calls.
	UnfencedOrders Bug = "applying an operator's call late"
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
func (b Bug) tamper(node string, request *pb.Request, sequence func(*pb.Request) (*pb.Response, error)) (*pb.Response, error) {
	submit := request.GetSubmit()
	if b == IgnoreListings && submit != nil {
		request = request.CloneVT()
		commit := request.GetSubmit().Commit
		commit.Reads = slices.DeleteFunc(commit.Reads, func(key keys.Key) bool { return key == keys.Names("queue") || key == keys.Names("cells") })
	}
	response, err := sequence(request)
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
