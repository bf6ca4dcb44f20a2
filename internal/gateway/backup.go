package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/cespare/xxhash/v2"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
	"github.com/branchyard/branchyard/internal/workspace/summary"
)

// snapshotTimeout is how long a backup waits for the stores to give the next snapshot.
const snapshotTimeout = 2 * time.Minute

// A SnapshotConverter knows what a run's snapshot holds, which a gateway does not.
type SnapshotConverter interface {
	// Export visits each snapshot that a backup holds, whole. index is a log index after the request's version.
	Export(
		ctx context.Context, stores *storeclient.Client, tenants []*api.Tenant, index uint64,
		request *api.BackupRequest, visit func(*api.SnapshotPart) error,
	) error
	// Bind returns what to store for one of those. The error is os.ErrInvalid if it does not fit the workspace.
	Bind(ctx context.Context, at storeclient.Snapshot, exported []byte) ([]byte, error)
}

func (g *gateway) HoldHistory(ctx context.Context, held *api.HeldHistory, stream *connect.ServerStream[api.HeldHistory]) error {
	who, linger := callerOf(ctx), resumeGrace
	if held.Briefly && held.Oldest != nil {
		linger = 0
	} else if err := who.mustBeOperator("take a backup"); err != nil {
		return err
	}
	if held.Oldest == nil { // the leader holds it until a heartbeat says the same
		position, err := g.ask(ctx, &pb.Request{Call: &pb.Request_GetHead{GetHead: &pb.GetHead{Pin: true}}})
		if err != nil {
			return err
		}
		held.Oldest = &position.Horizon
	}
	defer g.pin(who, *held.Oldest, linger)()
	if err := stream.Send(held); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
	case <-g.lifetime.Done():
	}
	return unavailable("%s is stopping", g.node.Name)
}

// checkHeld fails if a snapshot that was there at a backup's version may have been collected since.
func (g *gateway) checkHeld(ctx context.Context, request *api.BackupRequest) error {
	position, err := g.head(ctx)
	config := g.link.Config()
	switch retained := request.At - min(request.At, config.KeepVersions); {
	case err != nil:
		return err
	case request.Oldest != nil && position.Horizon > *request.Oldest:
		return fmt.Errorf("the backup was cut off for too long, and its snapshots need version %d: %w", *request.Oldest, storeclient.ErrCollected)
	case request.Oldest == nil && (position.Horizon > retained || config.KeepSeconds > 0):
		return invalid("`retain` may have freed some snapshots during this backup: call HoldHistory first")
	}
	return nil
}

// beginBackup keeps the request's version until release is called.
func (g *gateway) beginBackup(ctx context.Context, request *api.BackupRequest) (v view, release func(), err error) {
	if err := callerOf(ctx).mustBeOperator("take a backup"); err != nil {
		return view{}, nil, err
	}
	if v, err = g.viewAt(ctx, &request.At); err != nil {
		return view{}, nil, err
	}
	return v, g.pin(v.caller, v.Version, pinLingers), nil
}

func (g *gateway) BackUpQueue(
	ctx context.Context, request *api.BackupRequest, stream *connect.ServerStream[api.QueuePart],
) error {
	v, release, err := g.beginBackup(ctx, request)
	if err != nil {
		return err
	}
	defer release()
	entries := func(ctx context.Context) iter.Seq2[*pb.Entry, error] {
		return v.Keys(ctx, pb.Space_CONTEXT, keys.QueuePrefix, request.After, true)
	}
	return patientlyEach(ctx, entries, func(entry *pb.Entry) error {
		values, err := g.queue.BackUp(ctx, v.Version, entry)
		if err != nil {
			return fromQueue(err)
		}
		return stream.Send(&api.QueuePart{Values: values, Next: entry.Name})
	})
}

func (g *gateway) RestoreQueue(ctx context.Context, request *api.RestoreQueueRequest) (*api.Empty, error) {
	if err := callerOf(ctx).mustBeOperator("restore a backup"); err != nil {
		return nil, err
	}
	return &api.Empty{}, fromQueue(g.queue.Restore(ctx, request))
}

func (g *gateway) BackUpSnapshots(
	ctx context.Context, request *api.BackupRequest, stream *connect.ServerStream[api.SnapshotPart],
) error {
	v, release, err := g.beginBackup(ctx, request)
	if err != nil {
		return err
	}
	defer release()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(snapshotTimeout, cancel)
	defer timer.Stop()
	send := func(whole *api.SnapshotPart) error {
		timer.Stop()
		defer timer.Reset(snapshotTimeout)
		for data := range slices.Chunk(whole.Data, batchBytes) {
			if err := stream.Send(&api.SnapshotPart{Data: data}); err != nil {
				return err
			}
		}
		whole.Data, whole.Last = nil, true
		return stream.Send(whole)
	}
	if err := g.snapshots.Export(ctx, g.stores, v.caller.roster.config.Tenants, v.caller.position.Index, request, send); err != nil {
		return err
	}
	return g.checkHeld(ctx, request)
}

func (g *gateway) RestoreSnapshot(ctx context.Context, stream *connect.ClientStream[api.SnapshotPart]) (*api.Empty, error) {
	who := callerOf(ctx)
	if err := who.mustBeOperator("restore a backup"); err != nil {
		return nil, err
	}
	whole, err := receiveSnapshot(stream)
	if err != nil {
		return nil, err
	}
	tenant, err := who.actAs(whole.Tenant)
	if err != nil {
		return nil, err
	}
	v, err := g.viewAt(ctx, &whole.At)
	if err != nil {
		return nil, err
	}
	data, err := g.snapshots.Bind(ctx, v.Snapshot, whole.Data)
	if errors.Is(err, os.ErrInvalid) {
		return nil, invalid("snapshot %.100q: %v", whole.Id, err)
	} else if err != nil {
		return nil, err
	}
	return &api.Empty{}, g.storeSnapshot(ctx, tenant.Name, whole.Id, v.Version, data)
}

func receiveSnapshot(stream *connect.ClientStream[api.SnapshotPart]) (*api.SnapshotPart, error) {
	var data []byte
	for stream.Receive() {
		part := stream.Msg()
		data = append(data, part.Data...)
		// The diffs of its stale reads come on top of the usual limit.
		if err := limits.Check("a snapshot's size", int64(len(data)), 2*limits.SnapshotBytes); err != nil {
			return nil, err
		}
		if part.Last {
			part.Data = data
			return part, nil
		}
	}
	return nil, cmp.Or(stream.Err(), invalid("the snapshot has no last part"))
}

// storeSnapshot does as a worker does, unless the snapshot is stored already. A later try takes over one that was cut short.
func (g *gateway) storeSnapshot(ctx context.Context, tenant, id string, version uint64, data []byte) error {
	end, absentAt, err := g.StoredEnd(tenant, id, callerOf(ctx).position.Index)
	if err != nil || end != nil {
		return cmp.Or(err, checkSnapshotKept(end.GetReceipt()))
	}
	call := &pb.Accept{Run: id, Summary: summary.Snapshot, AbsentAtIndex: absentAt, DryRun: true}
	call.Try, call.Digest = uint32(callerOf(ctx).position.Index), xxhash.Sum64String(id)|1 // each try lengthens the log
	if !g.ownRuns.TryRLock() {
		return unavailable("%s is stopping", g.node.Name)
	}
	defer g.ownRuns.RUnlock()
	verdict, lease, err := g.acceptForQueue(tenant, call)
	if err != nil || verdict.Status != pb.Response_OK {
		return cmp.Or(err, unavailable("another call is storing the snapshot %s", id))
	}
	run := g.bookkeepingRun(lease, tenant, call, verdict)
	hash := sha256.Sum256(data)
	finish := &pb.Finish{
		KeptChanges: &pb.Body{Size: uint64(len(data)), Sha256: hash[:], Serial: run.attempt.Serial},
		Receipt: &api.Receipt{
			Outcome: api.Aborted, Reason: api.ReasonSnapshot, Fork: version, Bookkeeping: true,
			Detail: "It is a restored snapshot. Start from it with `branchyard run --from`.",
		},
	}
	uploads := []storeclient.Upload{{Shard: keys.ShardOfName(id, g.stores.Shards()), Body: finish.KeptChanges, Data: data}}
	for err == nil { // the leader may ask for it to be staged again
		if finish.Proofs, err = g.stores.Stage(lease, tenant, uploads); err == nil {
			_, err = run.call(&pb.Request{Call: &pb.Request_Finish{Finish: finish}})
		}
	}
	if over, ok := errors.AsType[ended](err); ok {
		return checkSnapshotKept(over.receipt)
	}
	return err
}

func checkSnapshotKept(receipt *api.Receipt) error {
	if receipt.GetReason() != api.ReasonSnapshot || !receipt.ChangesKept {
		return invalid("the snapshot %s was not stored: %s", receipt.GetId(), receipt.GetDetail())
	}
	return nil
}
