// Package archivefeed reads what an archive stores: the history as the log had it, and shards' rows as a peer would copy them.
// It only reads the stores, and in its own fair turn, so no commit waits for it.
package archivefeed

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeapi"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// tenant is charged for the reads. No real tenant can have this name.
	tenant = "(archive)"
	// patience is how long the stores may give nothing. A body that was collected meanwhile never comes.
	patience = 30 * time.Second
	// A window is the records whose bodies are read together.
	windowRecords, windowBytes = 4096, 16 << 20
	parallel, inlinePerCall    = 64, 512
)

// ErrDiverged means that the cluster does not have the commits that an archive ends with.
var ErrDiverged = errors.New("this cluster does not have the archive's last commit, so its disks were emptied or put back: archive it to a new URL")

// A Feed answers one call.
type Feed struct {
	Stores *storeclient.Client
	// Send takes each record in turn.
	Send func(*pb.ArchiveRecord) error
	// A segment is cut after about so many commits or bytes.
	Versions, Bytes uint64

	mutex   sync.Mutex // of Send and sent
	sent    uint64
	stalled *time.Timer
	window  []*pb.ArchiveRecord
	size    uint64 // of the window, with its bodies
	version uint64 // that publishes the window's last chunks
}

// watch returns a context that ends once nothing has been sent for too long.
func (f *Feed) watch(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancel(ctx)
	f.stalled = time.AfterFunc(patience, cancel)
	return ctx, func() { f.stalled.Stop(); cancel() }
}

func (f *Feed) send(record *pb.ArchiveRecord) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.stalled.Stop()
	defer f.stalled.Reset(patience)
	f.sent += uint64(record.SizeVT())
	return f.Send(record)
}

// Answer takes the error of a call. If `retain` has overtaken the archive, it sends a record that says so instead.
func (f *Feed) Answer(err error) error {
	if errors.Is(err, storeclient.ErrCollected) {
		return f.Send(&pb.ArchiveRecord{Kind: &pb.ArchiveRecord_Collected{Collected: true}})
	}
	return err
}

// Position sends the leader's position, with the hash of its commit.
func (f *Feed) Position(ctx context.Context, head *pb.ArchivePosition) error {
	ctx, stop := f.watch(ctx)
	defer stop()
	if head.Version > 0 {
		end, err := f.Stores.At(tenant, head.Version).Commit(ctx)
		if err != nil {
			return err
		}
		head.Hash = end.Commit.Hash
	}
	return f.send(&pb.ArchiveRecord{Kind: &pb.ArchiveRecord_Position{Position: head}})
}

// Page sends the pieces of one page of a base, and then the page.
func (f *Feed) Page(ctx context.Context, request *api.ArchivePageRequest) error {
	ctx, stop := f.watch(ctx)
	defer stop()
	page, err := f.Stores.Page(ctx, request.Shard, request.Page, request.Version, request.Index)
	if err == nil {
		err = f.sendPieces(ctx, page.Pieces)
	}
	if err != nil {
		return err
	}
	return f.send(&pb.ArchiveRecord{Kind: &pb.ArchiveRecord_Page{Page: page}})
}

func (f *Feed) sendPieces(ctx context.Context, wanted []*pb.Piece) error {
	for len(wanted) > 0 {
		got, err := f.Stores.Pieces(ctx, wanted)
		for i := 0; i < len(got) && err == nil; i++ {
			err = f.send(&pb.ArchiveRecord{Kind: &pb.ArchiveRecord_Piece{Piece: got[i]}})
		}
		if wanted = wanted[len(got):]; err != nil {
			return err
		}
	}
	return nil
}

// Log sends the history from a request's version towards the leader's position, and then the position that it has
// reached. That is never inside a batch of runs that shared a check.
func (f *Feed) Log(ctx context.Context, request *api.ArchiveLogRequest, head *pb.ArchivePosition) error {
	if request.After > head.Version {
		return ErrDiverged
	}
	ctx, stop := f.watch(ctx)
	defer stop()
	known := map[uint64]bool{}
	for _, serial := range request.Known {
		known[serial] = true
	}
	reached := &pb.ArchivePosition{Version: request.After, Index: head.Index, Hash: request.Hash, Ledger: head.Ledger, Cluster: head.Cluster}
	checked := uint64(0)
	for end, err := range f.Stores.At(tenant, head.Version).Ends(ctx, request.After, head.Index) {
		if err != nil {
			return err
		}
		if commit := end.Commit; commit == nil && known[end.Serial] {
			continue
		} else if commit != nil && commit.Version == request.After {
			if !bytes.Equal(commit.Hash, request.Hash) {
				return ErrDiverged
			}
			continue
		} else if commit != nil {
			if count := reached.Version - request.After; count > 0 && checked <= reached.Version && (count >= f.Versions || f.sent >= f.Bytes) {
				break
			}
			reached.Version, reached.Hash, checked = commit.Version, commit.Hash, end.Receipt.CheckedVersion
		}
		if err := f.add(ctx, end, head.Index); err != nil {
			return err
		}
	}
	if err := f.flush(ctx, head.Index); err != nil {
		return err
	}
	return f.send(&pb.ArchiveRecord{Kind: &pb.ArchiveRecord_Position{Position: reached}})
}

// add puts a run's chunks and its end in the window.
func (f *Feed) add(ctx context.Context, end *pb.End, index uint64) error {
	f.version = end.Head
	for number := range end.Commit.GetChunks() {
		chunk, err := f.Stores.Chunk(ctx, tenant, end, number)
		if err != nil {
			return err
		}
		// One at a time, since only the last record of a window may lack its version.
		f.window = append(f.window, &pb.ArchiveRecord{Kind: &pb.ArchiveRecord_Chunk{Chunk: chunk}})
		if err := f.flush(ctx, index); err != nil {
			return err
		}
	}
	f.window = append(f.window, &pb.ArchiveRecord{Kind: &pb.ArchiveRecord_End{End: end}})
	f.size += uint64(end.SizeVT()) + end.Output.GetSize() + end.KeptChanges.GetSize()
	for _, m := range end.Commit.GetMutations() {
		f.size += m.Body.GetSize()
	}
	if len(f.window) < windowRecords && f.size < windowBytes {
		return nil
	}
	return f.flush(ctx, index)
}

// flush sends the window's staged bodies, and then its records with their inline ones.
func (f *Feed) flush(ctx context.Context, index uint64) error {
	shards := make([]wanted, f.Stores.Shards())
	for _, record := range f.window {
		mutations, version := record.GetChunk().GetMutations(), f.version
		if end := record.GetEnd(); end != nil {
			mutations, version = end.Commit.GetMutations(), end.Head
			home := keys.ShardOfName(end.Receipt.Id, len(shards))
			shards[home].add(home, end.Output, &pb.InlineRequest_Body{Run: end.Receipt.Id})
			shards[home].add(home, end.KeptChanges, &pb.InlineRequest_Body{Run: end.Receipt.Id, KeptChanges: true})
		}
		for _, m := range mutations {
			home := keys.ShardOf(m, len(shards))
			shards[home].add(home, m.Body, &pb.InlineRequest_Body{Path: m.Key, Version: version})
		}
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(parallel)
	for shard, w := range shards {
		reads.Go(func() error { return f.sendPieces(ctx, w.pieces) })
		reads.Go(func() error { return f.fill(ctx, shard, index, w) })
	}
	err := reads.Wait()
	for i := 0; i < len(f.window) && err == nil; i++ {
		err = f.send(f.window[i])
	}
	f.window, f.size = nil, 0
	return err
}

// wanted is what a window needs of one shard.
type wanted struct {
	pieces []*pb.Piece
	// The history lacks the bytes of the bodies that travelled in the log.
	inline []*pb.Body
	places []*pb.InlineRequest_Body
}

func (w *wanted) add(shard int, body *pb.Body, place *pb.InlineRequest_Body) {
	if body.GetSerial() != 0 {
		for number := range storeapi.Pieces(body.Size) {
			w.pieces = append(w.pieces, &pb.Piece{Shard: uint32(shard), Serial: body.Serial, Ordinal: body.Ordinal, Number: number})
		}
	} else if body.GetSize() > 0 && len(body.Delta) == 0 {
		w.inline, w.places = append(w.inline, body), append(w.places, place)
	}
}

func (f *Feed) fill(ctx context.Context, shard int, index uint64, w wanted) error {
	for len(w.inline) > 0 {
		request := &pb.InlineRequest{Tenant: tenant, Index: index, Bodies: w.places[:min(len(w.places), inlinePerCall)]}
		got, err := f.Stores.Inline(ctx, shard, request, w.inline)
		if err != nil {
			return err
		}
		for i, data := range got {
			w.inline[i].Inline = data
		}
		w.inline, w.places = w.inline[len(got):], w.places[len(got):]
	}
	return nil
}
